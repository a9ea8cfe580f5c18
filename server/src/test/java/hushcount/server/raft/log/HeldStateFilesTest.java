package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.server.raft.host.NumberList;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.FileCopier;
import hushcount.server.store.Manifest;
import hushcount.server.store.MemoryNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldStateFilesTest {
    private static final int FILE_BYTES = 100_000;

    @ParameterizedTest(name = "its own snapshot comes between: {0}")
    @ValueSource(booleans = {false, true})
    void aCopyThatFailedIsResumedWithoutTheFilesThatArrivedSound(boolean snapshots, @TempDir Path root)
            throws IOException {
        Path source = Files.createDirectory(root.resolve("source"));
        for (int number = 0; number < 3; number++) {
            Files.writeString(source.resolve(number + ".state"), "x".repeat(FILE_BYTES));
        }
        Manifest.seal(source);
        var network = new MemoryNetwork();
        var files = new ReplicaFiles(root.resolve("replica"), RaftGroupId.emptyGroupId());
        var held = new HeldStateFiles(files, new NumberList());
        try (var lender = new FileCopier(Environment.SYSTEM, network.join("a"));
                var borrower = new FileCopier(Environment.SYSTEM, network.join("b"))) {
            lender.serve("snapshot", _ -> FileCopier.Offer.wholeDirectory(source));
            Files.writeString(source.resolve("1.state"), "?".repeat(FILE_BYTES));
            assertThatThrownBy(() -> borrower.fetch("a", "snapshot", "1", files.incoming(), _ -> true, held))
                    .isInstanceOf(DamagedFileException.class);
            if (snapshots) {
                files.noteFetching(true);
                SnapshotLabel.SEED.seal(Files.createDirectory(files.draft()));
                files.adopt(files.draft());
            }
            long before = borrower.fetchedBytes();

            Files.writeString(source.resolve("1.state"), "x".repeat(FILE_BYTES));
            borrower.fetch("a", "snapshot", "1", files.incoming(), _ -> true, held);

            assertThat((borrower.fetchedBytes() - before) / FILE_BYTES).isOne();
            Manifest.verify(files.incoming());
        }
    }
}
