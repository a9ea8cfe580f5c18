package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.FreePorts;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.cli.setup.JoinSecret;
import hushcount.fixtures.Lengthy;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that have nothing but the join secret and an empty folder. */
@Lengthy
class JoinIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private final List<Cli.Run> started = new ArrayList<>();

    @AfterEach
    void stopNodes() {
        started.forEach(node -> node.process().destroyForcibly().onExit().join());
    }

    @Test
    void revokingANodeEndsTheSecretThatItKnew() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START);
                AutoCloseable _ = drill.load()) {
            Path newest = new ClusterDirectory(drill.cluster.directory()).joinSecretFile();
            drill.run("admin", "new-join-secret").ok();
            Path mounted = Files.copy(newest, work.resolve("mounted.json"));
            Path old = Files.copy(newest, work.resolve("old.json"));
            int port = FreePorts.find(3);
            start("staying", mounted, port);
            drill.awaitStatus("the fourth node", status -> status.nodes().size() == 4);
            Cli.Run distrusted = start("leaving", old, port + 10);
            drill.awaitStatus("the fifth node", status -> status.nodes().size() == 5);
            drill.playUntilSettled(5);

            Files.delete(newest);
            drill.run("admin", "revoke", "n5", "--wait", "1s").failsWith("still use an older join secret: n4.");
            String unfinished = Files.readString(newest);
            drill.run("admin", "new-join-secret", "--wait", "1s").failsWith("--resume");
            assertThat(newest).content().as("only --resume keeps a secret").isNotEqualTo(unfinished);
            Files.copy(newest, mounted, StandardCopyOption.REPLACE_EXISTING);
            assertThat(drill.run("admin", "new-join-secret", "--resume").ok()).contains("refused from now on");
            assertThat(mounted).hasSameBinaryContentAs(newest);
            assertThat(newest.resolveSibling("ca.pem"))
                    .content()
                    .contains("refuses join secrets from before "
                            + JoinSecret.read(newest).authority().validFrom());
            start("stranger", old, port + 20).finish().failsWith("has retired this join secret");
            drill.playUntilSettled(4);

            // Its folder is used again, as a volume is when a StatefulSet grows back. It was cut off before it heard of
            // its removal.
            distrusted.close();
            Cli.in(work)
                    .run("admin", "recover", "--node", "leaving", "--confirm", "declare-controller-lost")
                    .failsWith("run, but cannot be asked");
            Cli.Run returned = start("leaving", mounted, port + 10);
            drill.await(
                    "a new member, or an exit",
                    () -> !returned.process().isAlive()
                            || drill.api(Role.OPERATOR).status().nodes().size() == 5);
            if (!returned.process().isAlive()) {
                assertThat(returned.err()).contains("n5 has left the cluster");
                start("leaving", mounted, port + 10);
            }
            assertThat(drill.playUntilSettled(5).nodes())
                    .extracting(Status.NodeStatus::id)
                    .containsExactly("n1", "n2", "n3", "n4", "n6");

            drill.run("admin", "drain", "n3,n4,n6").failsWith("None is drained");
            drill.run("admin", "drain", "n4", "n6").ok();
            drill.playUntilSettled(3);
            drill.assertUnchanged();
        }
    }

    @Test
    void emptyNodesCountNothingUntilTheOperatorHasSpoken() throws IOException {
        int port = FreePorts.find(2);
        Cli cli = Cli.in(work);
        cli.run("init", "--join", "--dir", "prod", "--hosts", "127.0.0.1:" + port, "--test-clock", START)
                .ok();
        Path secret = work.resolve("prod/admin/join-secret.json");
        start("wrong", work.resolve("prod/admin/access.json"), port).finish().failsWith("is not a join secret");
        start("first", secret, port);
        Cli.Run second = start("second", secret, port + 10);

        second.await(() -> second.err().contains("nor told that this is its first start"));
        assertThat(cli.run("status", "--dir", "prod").ok()).contains("WITHHELD").doesNotContain("n2");
        cli.run("admin", "begin", "--first-start", "--dir", "prod").ok();
        second.await(() -> second.err().contains("Node n2 of cluster"));
    }

    @Test
    void drainingAllButSomeNodesAlsoDrainsOneThatJoinsMeanwhile() throws IOException {
        try (Drill drill = new Drill(work, 4, Drill.EXACT, START)) {
            // The copies of n4 have nowhere to go until this ends.
            drill.run("admin", "maintenance", "begin", "n1").ok();
            Cli.Run job = Cli.in(work)
                    .start("admin", "drain", "--wait=10m", "--all-but", "n1,n2,n3", "--dir", drill.cluster.directory());
            started.add(job);
            job.await(() -> job.out().contains("Draining n4"));
            drill.run("admin", "add-node", "127.0.0.1:" + FreePorts.find(1)).ok();
            drill.run("admin", "maintenance", "end").ok();
            drill.playUntil("the drain's end", _ -> !job.process().isAlive());
            job.ok();
            assertThat(drill.api(Role.OPERATOR).status().nodes())
                    .as("the members once the drain has succeeded")
                    .hasSize(3);
        }
    }

    @Test
    void aDrainFailsIfOneOfItsMachinesIsAMemberAgain() throws IOException {
        try (Drill drill = new Drill(work, 4, Drill.EXACT, START)) {
            // The copies of n4 have nowhere to go until this ends, while n5 never starts and so leaves at once.
            drill.run("admin", "maintenance", "begin", "n1").ok();
            String machine = "127.0.0.1:" + FreePorts.find(1);
            drill.run("admin", "add-node", machine).ok();
            Cli.Run job =
                    Cli.in(work).start("admin", "drain", "--wait=10m", "n4", "n5", "--dir", drill.cluster.directory());
            started.add(job);
            drill.awaitStatus("n5 to leave", status -> status.nodes().size() == 4);
            drill.run("admin", "add-node", machine).ok();
            drill.run("admin", "maintenance", "end").ok();
            drill.playUntil("the drain's end", _ -> !job.process().isAlive());
            job.failsWith("the machine of n5 has joined again as n6");
        }
    }

    @Test
    void aDrainedNodeJoinsAgainOnItsOwnDisk() throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.run("admin", "new-join-secret").ok();
            Path secret = new ClusterDirectory(drill.cluster.directory()).joinSecretFile();
            Path data = Files.createDirectory(work.resolve("linked")).resolve("data");
            Files.createSymbolicLink(data, Files.createDirectory(work.resolve("disk")));
            int port = FreePorts.find(1);
            start("linked", secret, port);
            drill.playUntilSettled(4);
            drill.run("admin", "drain", "n4").ok();
            drill.playUntilSettled(3);
            stopNodes();
            drill.await("the node to join again", () -> {
                if (!started.getLast().process().isAlive()) {
                    start("linked", secret, port);
                }
                return drill.api(Role.OPERATOR).status().nodes().size() == 4;
            });
            assertThat(data).as("the link to the data's own disk").isSymbolicLink();
        }
    }

    @Test
    void theSecretNamesTheMachinesThatReplaceTheFirst() throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.run("admin", "new-join-secret").ok();
            Path secret = new ClusterDirectory(drill.cluster.directory()).joinSecretFile();
            start("successor", secret, FreePorts.find(1));
            drill.awaitStatus("the fourth node", status -> status.nodes().size() == 4);
            drill.run("admin", "drain", "n1").ok();
            assertThat(JoinSecret.read(secret).members())
                    .as("the members that a new machine asks")
                    .anyMatch(node -> node.id().equals("n4"));
        }
    }

    @Test
    void aFleetOutlivesAllItsFirstMachines() throws IOException {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, START)) {
            drill.run("admin", "new-join-secret").ok();
            Path newest = new ClusterDirectory(drill.cluster.directory()).joinSecretFile();
            Path mounted = Files.copy(newest, work.resolve("mounted.json"));
            int port = FreePorts.find(4);
            Cli.Run emptied = start("a", mounted, port);
            start("b", mounted, port + 10);
            start("c", mounted, port + 20);
            drill.playUntilSettled(6);
            drill.run("admin", "drain", "n1,n2,n3", "--wait", "5m").ok();
            List.of("n1", "n2", "n3").forEach(first -> drill.node(first).kill());

            emptied.process().destroyForcibly().onExit().join();
            Cli.Run refilled = start("a on a new disk", mounted, port);
            Cli.Run newcomer = start("d", mounted, port + 30);
            refilled.await(() -> refilled.err().contains(" of cluster"));
            newcomer.await(() -> newcomer.err().contains("needs a newer file"));
            Files.copy(newest, mounted, StandardCopyOption.REPLACE_EXISTING);
            newcomer.await(() -> newcomer.err().contains("Node n7 of cluster"));
        }
    }

    @Test
    void aSecretIsDatedAfterOneFromAFastClock() throws IOException {
        Cli.in(work)
                .run("init", "--join", "--dir", "prod", "--hosts", "127.0.0.1")
                .ok();
        ClusterDirectory prod = new ClusterDirectory(work.resolve("prod"));
        prod.writeJoinSecret(List.of(), Instant.now().plusSeconds(3600));
        Instant ahead = JoinSecret.read(prod.joinSecretFile()).authority().validFrom();
        Files.delete(prod.joinSecretFile());

        prod.writeJoinSecret(List.of(), Instant.now());
        assertThat(JoinSecret.read(prod.joinSecretFile()).authority().validFrom())
                .isAfter(ahead);
    }

    private Cli.Run start(String folder, Path secret, int port) {
        started.add(Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", Cli.SMALL_NODE)
                .start("node", "--dir", folder, "--join", secret, "--address", "127.0.0.1:" + port));
        return started.getLast();
    }
}
