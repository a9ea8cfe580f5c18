package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.Prerequisite;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each node's whole folder is on a small file system, which a filler takes to the last byte. Needs the right to mount. */
@Lengthy
class FullDiskIT {
    private static final Instant START = Instant.parse("2026-03-05T23:56:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private final List<Path> mounts = new ArrayList<>();

    @AfterEach
    void unmount() throws Exception {
        for (Path mount : mounts) {
            assertThat(shell("umount \"$0\"", mount)).isZero();
        }
    }

    @Test
    void aFullDiskCostsOnlyTimeAndHealsWhenSpaceReturns() throws Exception {
        Prerequisite.require(
                shell("mount -t tmpfs tmpfs \"$0\" && umount \"$0\"", work) == 0, "the right to mount a tmpfs");
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.running().forEach(LocalNode::kill);
            for (LocalNode node : drill.cluster.nodes()) {
                moveOnto("-t tmpfs -o size=256m tmpfs", node);
                node.start();
            }
            drill.awaitWithheld("are copies");
            drill.run("admin", "declare-moved").ok();
            drill.awaitSettled();
            try (AutoCloseable _ = drill.load()) {
                oneIsNearlyFull(drill);
                oneIsFullOverMidnightAndARestart(drill);
                allAreFull(drill);
            }
            drill.playMinute();
            drill.restartAll(_ -> {});
            drill.awaitSettled();
            drill.assertUnchanged();
        }
    }

    @Test
    void aFileSystemThatCannotShowACopyIsRefused() throws Exception {
        Prerequisite.require(
                shell("mount -t ramfs ramfs \"$0\" && umount \"$0\"", work) == 0, "the right to mount a ramfs");
        try (Drill drill = new Drill(work, 1, Drill.EXACT, START)) {
            LocalNode node = drill.node("n1");
            node.kill();
            moveOnto("-t ramfs ramfs", node);
            node.start();
            drill.await("the node to refuse", () -> !node.isAlive());
            assertThat(Drill.hasLogged(node, "keeps no birth times")).isTrue();
        }
    }

    private void moveOnto(String fileSystem, LocalNode node) throws Exception {
        Path root = node.directory().root();
        assertThat(shell("mv \"$0\" \"$0.old\" && mkdir \"$0\" && mount " + fileSystem + " \"$0\"", root))
                .isZero();
        mounts.add(root);
        assertThat(shell("cp -a \"$0.old/.\" \"$0\" && rm -r \"$0.old\"", root)).isZero();
    }

    private static void oneIsNearlyFull(Drill drill) throws IOException {
        LocalNode node = drill.node("n1");
        fill(node, 20 << 20);
        drill.awaitStatus("the warning", status -> status.problems().contains("n1 has a nearly full disk"));
        drill.playMinute();
        empty(node);
    }

    private static void oneIsFullOverMidnightAndARestart(Drill drill) throws IOException {
        LocalNode node = drill.node("n2");
        fill(node, 0);
        for (int minute = 0; minute < 4; minute++) {
            drill.playMinute();
            fill(node, 0);
        }
        drill.restart(List.of(node), _ -> {});
        drill.publishUntil(drill.now().plus(ofMinutes(70)));
        drill.playMinute();
        empty(node);
        drill.awaitStatus(
                "healing", status -> status.settled() && status.problems().isEmpty());
    }

    private static void allAreFull(Drill drill) throws IOException {
        for (LocalNode node : drill.running()) {
            fill(node, 0);
        }
        drill.await(
                "the guards",
                () -> drill.running().stream().allMatch(node -> drill.metric(node, "disk_nearly_full") == 1));
        // These are too old to count, so they show when every shard has stopped judging, and change nothing.
        byte[] probe = Play.ndjson(Play.crowd(200, "t0", "US", Instant.parse("2020-01-01T00:00:00Z")))
                .getBytes(StandardCharsets.UTF_8);
        drill.await("the ledgers' refusal", () -> {
            Api.Response answer = drill.api(Role.INGEST).post("/v1/events", "application/x-ndjson", probe);
            return answer.status() == 503 && !answer.body().contains("late");
        });
        drill.assertTakesNoEvents();
        Instant next = drill.now().plus(ofMinutes(1));
        // The order ends, well or badly, once the cluster has got as far as its disks allow.
        CompletableFuture.runAsync(
                        () -> drill.api(Role.OPERATOR).post("/v1/admin/clock", Map.of("now", next)),
                        Thread::startVirtualThread)
                .exceptionally(_ -> null)
                .join();
        drill.assertUnchanged();
        for (LocalNode node : drill.running()) {
            empty(node);
        }
        drill.publishUntil(next);
        drill.awaitStatus(
                "healing", status -> status.settled() && status.problems().isEmpty());
    }

    private static void fill(LocalNode node, long spareBytes) throws IOException {
        Path filler = node.directory().root().resolve("filler");
        try (OutputStream out = Files.newOutputStream(filler, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            while (filler.toFile().getUsableSpace() > spareBytes) {
                out.write(new byte[1 << 16]);
            }
        } catch (IOException full) {
            assertThat(full).hasMessageContaining("No space");
        }
    }

    private static void empty(LocalNode node) throws IOException {
        Files.delete(node.directory().root().resolve("filler"));
    }

    private static int shell(String script, Path argument) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", script, argument.toString())
                .start()
                .waitFor();
    }
}
