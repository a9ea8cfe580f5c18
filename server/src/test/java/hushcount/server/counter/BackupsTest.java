package hushcount.server.counter;

import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.Eventually;
import hushcount.privacy.Parameters;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupsTest {
    private static final int SHARD = 2;

    @Test
    void aRestoreOffersNothingToAHolderThatIsSilent(@TempDir Path root) throws IOException {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n1", "n2", "n3")) {
            cluster.playThrough(MIDNIGHT + 1445);
            awaitArchive(cluster, "n2");
            cluster.stop("n1");
            AtomicInteger offers = new AtomicInteger();
            Peers silent = cluster.network.join("n1");
            silent.register(PeerMethod.COUNTER_FILES, _ -> new CompletableFuture<>());
            silent.register(PeerMethod.RESTORE_COUNTS, _ -> {
                offers.incrementAndGet();
                return CompletableFuture.failedFuture(new IOException("it would have hung"));
            });

            var backups = cluster.service("n2").backups();
            try (InputStream archive = backups.export(cluster.current(), DAY, SHARD)) {
                backups.restore(cluster.current(), DAY, SHARD, archive::transferTo);
            }
            assertThat(offers).hasValue(0);
        }
    }

    @Test
    void oneHolderOfThreeIsNotEnoughForARestoreNorForALaterEnd(@TempDir Path root) throws IOException {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n1", "n2", "n3")) {
            cluster.playThrough(MIDNIGHT + 1445);
            byte[] archive = Files.readAllBytes(awaitArchive(cluster, "n1"));
            awaitArchive(cluster, "n2");
            cluster.stopAllBut("n1");
            View view = cluster.current();
            Publication closing = view.newestOf(DAY).orElseThrow().proof();
            var backups = cluster.service("n1").backups();
            assertThat(backups.reaches(view, SHARD, closing))
                    .as("with one copy")
                    .isFalse();
            assertThatThrownBy(() -> backups.restore(view, DAY, SHARD, out -> out.write(archive)))
                    .isInstanceOf(IOException.class);

            cluster.start("n2");
            Eventually.await("the second copy", () -> backups.reaches(view, SHARD, closing));
            backups.restore(view, DAY, SHARD, out -> out.write(archive));
        }
    }

    /** A restore gives an abandoned day its end back, and the archive to only some holders. */
    @Test
    void aCopyWhoseArchiveEndsBeforeItsDayDoesIsNotWholeUntilItHasTheRest(@TempDir Path root) throws IOException {
        Path cutShort;
        try (var abandoned = new CounterCluster(root.resolve("a"), 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n1")) {
            abandoned.playThrough(MIDNIGHT + 1436);
            abandoned.abandonDay();
            cutShort = awaitArchive(abandoned, "n1");
        }
        try (var cluster = new CounterCluster(root.resolve("b"), 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n1", "n2")) {
            cluster.playThrough(MIDNIGHT + 1436);
            cluster.playThrough(MIDNIGHT + 1445);
            Path whole = awaitArchive(cluster, "n1");
            Path other = awaitArchive(cluster, "n2");
            cluster.stop("n2");
            Files.copy(cutShort, other, StandardCopyOption.REPLACE_EXISTING);
            cluster.start("n2");

            cluster.awaitWhole();
            assertThat(other).hasSameBinaryContentAs(whole);
        }
    }

    @Test
    void aRestoreDoesNotEndWithACopyThatIsLeaving(@TempDir Path root) throws IOException {
        try (var cluster = new CounterCluster(root, 7, Parameters.DEFAULT, MIDNIGHT + 1435, "n1")) {
            cluster.playThrough(MIDNIGHT + 1445);
            awaitArchive(cluster, "n1");
            View before = cluster.current();
            AtomicInteger offers = new AtomicInteger();
            Peers successor = cluster.network.join("n2");
            successor.register(PeerMethod.COUNTER_FILES, _ -> CompletableFuture.completedFuture(new byte[0]));
            successor.register(PeerMethod.RESTORE_COUNTS, _ -> {
                offers.incrementAndGet();
                return CompletableFuture.completedFuture(new byte[0]);
            });

            var backups = cluster.service("n1").backups();
            try (InputStream archive = backups.export(before, DAY, SHARD)) {
                backups.restore(before, DAY, SHARD, out -> {
                    archive.transferTo(out);
                    cluster.place(new Placement(List.of("n1"), List.of("n2")));
                });
            }
            assertThat(offers).hasValue(1);
        }
    }

    private static Path awaitArchive(CounterCluster cluster, String node) {
        Path archive = cluster.file(node, SHARD, DAY, "archive");
        Eventually.await(
                "the archive", () -> Files.exists(archive) && !Files.exists(cluster.file(node, SHARD, DAY, "log")));
        return archive;
    }
}
