package hushcount.server.ledger.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.legacy.judge.Image;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.server.ledger.state.Entry;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.wire.ByteReader;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The zip holds what the release with format 1 stored, and what it then answered. Never change it. */
class FormatOneTest {
    private static final Path STORED = Path.of("src/test/formats/ledger-v1.zip");

    @TempDir
    Path work;

    @ParameterizedTest(name = "{0}, stored again first: {1}")
    @CsvSource({"ledger,false", "ledger,true", "seed,false", "seed,true"})
    void anOpenDaysLogLeadsToTheSameVerdictsAndDigests(String name, boolean storedAgain) throws IOException {
        Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
        try (FileSystem zip = FileSystems.newFileSystem(STORED);
                Ledger ledger = LedgerFile.read(
                        Fixtures.GENESIS,
                        Fixtures.SCRATCH,
                        storedAgain ? store(zip.getPath(name)) : zip.getPath(name))) {
            for (var log = new ByteReader(Files.readAllBytes(zip.getPath(name + ".log"))); log.hasRemaining(); ) {
                Ledger.Effects effects = ledger.apply(Entry.decode(log.readBytes()));
                try (var _ = effects.split()) {
                    assertThat(Entry.encodeAnswer(effects.verdicts())).isEqualTo(log.readBytes());
                    assertThat(ledger.end()).isEqualTo(Cursor.readFrom(new ByteReader(log.readBytes())));
                }
                EnumSet.allOf(Verdict.class).stream()
                        .filter(verdict -> effects.verdicts().getFirst().count(verdict) > 0)
                        .forEach(seen::add);
            }
        }
        assertThat(seen)
                .contains(
                        Verdict.COUNTED,
                        Verdict.DUPLICATE,
                        Verdict.LATE,
                        Verdict.CAPPED_PER_KEY,
                        Verdict.CAPPED_POINTS);
    }

    private Path store(Path old) throws IOException {
        Path file = work.resolve("ledger");
        try (Ledger ledger = LedgerFile.read(Fixtures.GENESIS, Fixtures.SCRATCH, old);
                Image image = ledger.image();
                var out = new LedgerFile(file)) {
            for (byte[] piece = image.next(); piece != null; piece = image.next()) {
                out.add(piece);
            }
            out.commit();
        }
        return file;
    }
}
