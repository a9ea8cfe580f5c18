package hushcount.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.e2e.Cli;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.DirectoryLock;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Prerequisite;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.util.stream.Stream;

/** Runs nodes with a shifted wall clock. */
final class Faketime {
    /** It names a semaphore by its process id, and fails if one that was killed has left that behind. */
    private static final String WITHOUT_LEFTOVERS =
            "rm -f /dev/shm/sem.faketime_sem_$$ /dev/shm/faketime_shm_$$; exec faketime \"$@\"";

    private Faketime() {}

    static void require() throws IOException, InterruptedException {
        Prerequisite.require(
                new ProcessBuilder("sh", "-c", "command -v faketime").start().waitFor() == 0, "faketime");
    }

    /** {@link LocalNode#stop} finds the process, but {@link LocalNode#kill} does not. */
    static void start(LocalNode node, String offset) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(
                        Stream.of("sh", "-c", WITHOUT_LEFTOVERS, "-", "-m", "--exclude-monotonic", "-f", offset),
                        node.command().stream())
                .toList());
        // Without this, the library makes every timed wait of the JVM return at once.
        builder.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
        builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(node.log().toFile()))
                .start();
    }

    static void kill(LocalNode node) {
        ProcessHandle process = DirectoryLock.holder(node.directory().root()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }

    static void awaitReady(LocalCluster cluster, LocalNode node) {
        assertThat(Eventually.holdsWithin(Cli.PATIENCE, () -> isReady(cluster.api(node, Role.OPERATOR))))
                .as(node::logTail)
                .isTrue();
    }

    private static boolean isReady(Api node) {
        try {
            return node.get("/readyz").status() == 200;
        } catch (Failure starting) {
            return false;
        }
    }
}
