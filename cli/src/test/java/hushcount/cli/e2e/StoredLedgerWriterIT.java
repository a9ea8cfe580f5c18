package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.StoredLedger.Batch;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.Hosts;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Wrote the folders of {@link StoredLedgersIT}. It only works beside {@link StoredLedger} in a checkout of 3.0.0 (404420b2),
 * with {@code -Dformats.add=v3}. Each folder is left by killing every node.
 */
@EnabledIfSystemProperty(named = "formats.add", matches = "v3")
class StoredLedgerWriterIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    /** At this time the ledgers erase the first day, and so write snapshots. */
    private static final Instant ERASURE = MIDNIGHT.plus(ofMinutes(5));

    private static final String SETTINGS = """
            privacy.epsilon = 1e7
            time.lateness = "5m"
            rollups = [{key = ["track"], share = 0.3}]
            """;
    private static final String SMALL_CAPS = "caps = {points = 900, per_key = 3, repeats = \"spaced\"}";

    private interface Story {
        void play() throws Exception;
    }

    @TempDir
    Path work;

    private final List<Batch> sent = new ArrayList<>();
    private final List<LocalNode> nodes = new ArrayList<>();
    private LocalCluster cluster;
    private Instant clock = MIDNIGHT.minus(ofMinutes(1));

    /** Exact tables of light listeners and a heavy one in a snapshot, and a log behind it that ends in an open minute. */
    @Test
    void openDay() throws Exception {
        write("open-day", 1, SMALL_CAPS, this::reachSnapshotsAndALog);
    }

    /** A listener with plays in a filter and ids in the archive, who reaches the cap on points only after the restart. */
    @Test
    void largeCaps() throws Exception {
        write("large-caps", 1, "caps = {points = 84000, per_key = 12, repeats = \"spaced\"}", () -> {
            send(200, 100);
            moveTo(MIDNIGHT.plus(ofMinutes(3)));
            send(23_000, 1);
            moveTo(ERASURE);
            await("an archive in a snapshot", () -> hasFile(".*/snapshot-\\d+/archived"));
            send(1000, 100);
        });
    }

    /** A fourth node has just got its first copy of a ledger, and splits have been ordered and wait for a seal. */
    @Test
    void midMove() throws Exception {
        write("mid-move", 3, SMALL_CAPS, () -> {
            reachSnapshotsAndALog();
            String host = Hosts.LOOPBACK + ":" + (StoredCluster.FIXED_PORT + 3 * Hosts.PORTS_APART);
            Cli.in(work).run("admin", "--dir", folder(), "add-node", host).ok();
            nodes.add(new LocalNode(new ClusterDirectory(folder()).node("n4"), 4, List.of()));
            nodes.getLast().start();
            await("a move", () -> hasFile(".*/n4/data/raft/[1-9]/snapshot-\\d+/ledger"));
        });
    }

    /** Every group has left a dead node out, and has gone on past midnight. Both days are in the logs alone. */
    @Test
    void shrunk() throws Exception {
        write("shrunk", 3, SMALL_CAPS, () -> {
            send(1500, 500);
            nodes.getLast().kill();
            for (int group = 0; group <= 3; group++) {
                String shrinking = "Group " + group + " changes its voters";
                await(shrinking, () -> nodes.stream().anyMatch(node -> Drill.hasLogged(node, shrinking)));
            }
            moveTo(MIDNIGHT.plus(ofMinutes(1)));
            send(1500, 500);
        });
    }

    /** Two of four nodes have died, and the ledgers that had copies on both have erased the first day without a leader. */
    @Test
    void folded() throws Exception {
        write("folded", 4, SMALL_CAPS, () -> {
            send(1500, 500);
            moveTo(MIDNIGHT.plus(ofMinutes(3)));
            send(1500, 500);
            nodes.subList(2, 4).forEach(LocalNode::kill);
            clock = ERASURE;
            // The request moves the clock, and then waits in vain for the ledgers that have no leader.
            Thread.startVirtualThread(() -> cluster.setClock(ERASURE));
            await("a fold", () -> hasFile(".*-fold-.*"));
        });
    }

    private void reachSnapshotsAndALog() {
        send(500, 500);
        moveTo(MIDNIGHT.plus(ofMinutes(3)));
        send(1500, 500);
        moveTo(ERASURE);
        await(
                "snapshots",
                () -> hasFile(".*/raft/1/snapshot-\\d+/ledger") && hasFile(".*/raft/2/snapshot-\\d+/ledger"));
        send(300, 500);
        moveTo(ERASURE.plus(ofMinutes(1)));
        send(300, 500);
    }

    private void write(String name, int size, String caps, Story story) throws Exception {
        Path zip = Files.createDirectories(StoredLedger.FOLDER).resolve(name + ".zip");
        assertThat(zip).doesNotExist();
        StoredLedger.Outcome outcome;
        try (Closeable _ = StoredCluster.reserveFixedPorts()) {
            try (LocalCluster started = LocalCluster.builder(folder())
                    .nodes(size)
                    .port(StoredCluster.FIXED_PORT)
                    .settings(SettingsToml.parse(SETTINGS + caps))
                    .testClock(clock)
                    .start()) {
                cluster = started;
                nodes.addAll(cluster.nodes());
                cluster.awaitSettled();
                try {
                    story.play();
                } finally {
                    nodes.stream().filter(LocalNode::isAlive).parallel().forEach(LocalNode::kill);
                }
            }
            StoredCluster.save(folder(), zip);
            outcome = StoredLedger.resume(zip, work.resolve("resumed"), sent, clock);
        }
        try (FileSystem stored = FileSystems.newFileSystem(zip)) {
            Files.write(stored.getPath(StoredLedger.RECORD), Json.write(new StoredLedger(sent, clock, outcome)));
        }
    }

    private void send(int events, int listeners) {
        sent.add(new Batch(sent.size() + 1, events, listeners, clock));
        StoredLedger.send(cluster, new Tally(), List.of(sent.getLast()));
    }

    private void moveTo(Instant time) {
        clock = time;
        StoredLedger.publishUntil(cluster, time);
    }

    private boolean hasFile(String pattern) {
        try {
            return Directories.filesUnder(folder()).stream()
                    .anyMatch(file -> file.toString().matches(pattern));
        } catch (IOException changedMeanwhile) {
            return false;
        }
    }

    private static void await(String what, Callable<Boolean> condition) {
        assertThat(Eventually.holdsWithin(Cli.PATIENCE, condition)).as(what).isTrue();
    }

    private Path folder() {
        return work.resolve("cluster");
    }
}
