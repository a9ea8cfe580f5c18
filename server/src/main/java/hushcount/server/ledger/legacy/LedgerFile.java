package hushcount.server.ledger.legacy;

import hushcount.server.identity.Genesis;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.server.ledger.legacy.judge.Rebuild;
import hushcount.server.ledger.state.Standing;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.FileFormat;
import hushcount.server.store.Manifest;
import hushcount.server.store.Scratch;
import hushcount.wire.ByteReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The file of a snapshot or a child's seed: the records from which a {@link Rebuild} makes a ledger. */
public final class LedgerFile implements AutoCloseable {
    public static final String IMAGE = "ledger";
    public static final String SEED = "seed";

    private static final FileFormat FORMAT = new FileFormat("HCLI", 4);
    private static final FileFormat IN_FORMAT_ONE = new FileFormat("HCLI", 3);

    private final Path file;
    private final ChecksummedOutput out;

    /** Begins to write it. */
    public LedgerFile(Path file) throws IOException {
        this.file = file;
        this.out = new ChecksummedOutput(file, FORMAT);
    }

    /** Where a snapshot has this file, if it has one. */
    public static Path in(Path snapshot) {
        Path seed = snapshot.resolve(SEED);
        return Files.exists(seed) ? seed : snapshot.resolve(IMAGE);
    }

    public static Ledger read(Genesis genesis, Scratch scratch, Path file) throws IOException {
        FileFormat format = formatOf(file);
        try (var in = new ChecksummedInput(file, format);
                var rebuild = new Rebuild(genesis, scratch, format.equals(IN_FORMAT_ONE))) {
            while (in.hasMore()) {
                rebuild.add(in.readSized());
            }
            return rebuild.take();
        }
    }

    /** Reads only the first record. A seed's is its parent's, from shortly before the split. */
    public static Standing standingIn(Path file) throws IOException {
        try (var in = new ChecksummedInput(file, formatOf(file))) {
            return Standing.readFrom(new ByteReader(in.readSized()));
        }
    }

    private static FileFormat formatOf(Path file) throws IOException {
        return ChecksummedInput.formatOf(file, FORMAT).equals(IN_FORMAT_ONE) ? IN_FORMAT_ONE : FORMAT;
    }

    public void add(byte[] record) throws IOException {
        out.writeSized(record);
    }

    /** Whoever adopts the snapshot syncs it. */
    public void commit() throws IOException {
        out.commitUnsynced();
        Manifest.vouch(file, out.checksum());
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}
