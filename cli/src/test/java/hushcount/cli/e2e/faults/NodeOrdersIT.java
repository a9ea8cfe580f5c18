package hushcount.cli.e2e.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.TrustedCertificates;
import hushcount.rpc.WireProtocol;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import hushcount.server.peer.PeerMethod;
import hushcount.server.store.Directories;
import hushcount.server.tls.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Orders and questions about nodes that are mistyped, fail half way, or meet a cluster that is down. */
@Lengthy
class NodeOrdersIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void aReplacementChangesNothingOrIsFinishedByRepeatingIt() throws IOException {
        Cli cli = Cli.in(work);
        ClusterDirectory folder = new ClusterDirectory(work.resolve("c"));
        try (LocalCluster cluster = start(folder, 3)) {
            // The newcomer never runs, so the old node is never removed.
            Object[] replace = {"admin", "replace", "n3", "127.0.0.1", "--dir", "c"};
            cli.run("admin", "replace", "n3", "127.0.0.1", "--id", "n3", "--dir", "c")
                    .failsWith("refused for good");
            Path key = folder.admin().resolve("ca.key");
            Files.move(key, work.resolve("safe"));
            cli.run(replace).failsWith("ca.key");
            Files.move(work.resolve("safe"), key);
            assertThat(ids(cluster)).containsExactly("n1", "n2", "n3");

            Path obstacle = Files.createFile(
                    Files.createDirectories(folder.node("n4").root()).resolve("tls"));
            cli.run(replace).failsWith("tls");
            Files.delete(obstacle);
            cli.run(replace).ok();
            cli.run(replace).ok();
            assertThat(folder.node("n4").config()).exists();
            assertThat(ids(cluster)).containsExactly("n1", "n2", "n3", "n4");

            String said =
                    cli.run("admin", "replace", "n2", "127.0.0.1", "--dir", "c").ok();
            int port = cluster.api(Role.OPERATOR).status().nodes().getLast().port();
            assertThat(said).contains("n5, on ports " + port + " to " + (port + 2));
            cli.run("admin", "add-node", "127.0.0.1", "--dir", "c").ok();
            cli.run(replace).ok();
            assertThat(ids(cluster)).containsExactly("n1", "n2", "n3", "n4", "n5", "n6");
        }
    }

    @Test
    void anOrderForSeveralHostsIsFinishedAfterAnotherHasTakenItsIds() throws IOException {
        Cli cli = Cli.in(work);
        ClusterDirectory folder = new ClusterDirectory(work.resolve("c"));
        try (LocalCluster cluster = start(folder, 1)) {
            Object[] addThree = {"admin", "add-node", "127.0.0.1", "127.0.0.1", "127.0.0.1", "--dir", "c"};
            Path obstacle = Files.createFile(
                    Files.createDirectories(folder.node("n3").root()).resolve("tls"));
            cli.run(addThree).failsWith("tls");
            Files.delete(obstacle);
            cli.run("admin", "add-node", "127.0.0.1:" + FreePorts.find(1), "--dir", "c")
                    .ok();

            cli.run(addThree).ok();
            assertThat(ids(cluster))
                    .containsExactly("n1", "n2", "n3", "n4", "n5")
                    .allSatisfy(id -> assertThat(folder.node(id).config()).exists());
        }
    }

    @Test
    void certificatesAreRenewedWhileTheClusterIsDown() throws IOException {
        Cli cli = Cli.in(work);
        ClusterDirectory folder = new ClusterDirectory(work.resolve("c"));
        try (LocalCluster _ = start(folder, 1)) {
            cli.run("admin", "add-node", "127.0.0.1", "--dir", "c").ok();
        }
        Directories.deleteTree(folder.root().resolve("nodes"));

        cli.run("admin", "renew-certificates", "--dir", "c").ok();
        cli.run("admin", "renew-certificates", "n7=127.0.0.1", "--dir", "c").ok();

        for (String id : List.of("n1", "n2", "n7")) {
            assertThat(TrustedCertificates.read(folder.node(id).tls().resolve("node.pem"))
                            .getFirst()
                            .getSubjectX500Principal()
                            .getName())
                    .contains(id);
        }
    }

    @Test
    void aNodeWithoutAControllerNamesThePeerOfAnotherRelease() throws IOException {
        ClusterDirectory folder = new ClusterDirectory(work.resolve("c"));
        try (LocalCluster cluster = start(folder, 3)) {
            LocalNode left = cluster.nodes().getFirst();
            cluster.nodes().stream().skip(1).forEach(LocalNode::kill);
            InetSocketAddress peerPort = InetSocketAddress.createUnresolved(
                    "127.0.0.1", left.address().peerPort());
            // The ingest protocol has the revision that the first release spoke to its peers.
            try (RpcConnection old =
                    new RpcConnection(peerPort, TlsFiles.load(folder.node("n3").tls()), WireProtocol.INGEST, "")) {
                assertThat(Eventually.holdsWithin(Cli.PATIENCE, () -> {
                            var _ = old.call(PeerMethod.STATUS, new byte[0], Cli.PATIENCE);
                            Api.Response status =
                                    cluster.api(left, Role.OPERATOR).get("/v1/status");
                            return status.status() == 503
                                    && status.body().toString().contains("node n3 is refused: its release");
                        }))
                        .isTrue();
            }
        }
    }

    private static LocalCluster start(ClusterDirectory folder, int nodes) throws IOException {
        return LocalCluster.builder(folder.root())
                .nodes(nodes)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
    }

    private static List<String> ids(LocalCluster cluster) {
        return cluster.api(Role.OPERATOR).status().nodes().stream()
                .map(Status.NodeStatus::id)
                .toList();
    }
}
