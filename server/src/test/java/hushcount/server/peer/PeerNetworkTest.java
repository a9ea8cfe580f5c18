package hushcount.server.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.Loopback;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.TrustedCertificates;
import hushcount.rpc.WireProtocol;
import hushcount.server.identity.NodeAddress;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.DelegateAuthority;
import hushcount.server.tls.NodeCredentials;
import hushcount.server.tls.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerNetworkTest {
    private static final String HOST = "127.0.0.1";
    private static final int SECRET = 1;
    private static final int OPEN = 2;
    private static final byte[] REQUEST = {7};

    @TempDir
    Path dir;

    private InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    @Test
    void aRemovedNodesCertificateOpensOnlyThePublicMethods() throws IOException {
        Certificates authority = Certificates.create("test");
        authority.issue(dir.resolve("n1"), "n1", List.of(HOST));
        authority.issue(dir.resolve("n2"), "n2", List.of(HOST));
        NodeAddress first = new NodeAddress("n1", HOST, 7700, "");
        NodeAddress second = new NodeAddress("n2", HOST, 7710, "");
        try (PeerNetwork n1 = listen();
                RpcConnection n2 =
                        new RpcConnection(address, TlsFiles.load(dir.resolve("n2")), WireProtocol.PEER, "n1")) {
            n1.register(SECRET, CompletableFuture::completedFuture);
            n1.registerForAnyCertificate(OPEN, CompletableFuture::completedFuture);
            n1.know(List.of(first, second), List.of(), Map.of());
            assertThat(call(n2, SECRET)).isEqualTo(REQUEST);

            n1.know(List.of(first), List.of(second), Map.of());
            assertThatThrownBy(() -> call(n2, SECRET)).hasMessageContaining("n2 is not a node of the cluster");
            assertThat(call(n2, OPEN)).isEqualTo(REQUEST);
        }
    }

    @Test
    void aRetiredCertificateIsRefusedOnAnOpenConnectionAndItsSuccessorIsServed() throws Exception {
        Certificates authority = Certificates.create("test");
        authority.issue(dir.resolve("n1"), "n1", List.of(HOST));
        authority.issue(dir.resolve("n2"), "n2", List.of(HOST));
        Instant old = NodeCredentials.validFrom(dir.resolve("n2"));
        List<NodeAddress> nodes = List.of(new NodeAddress("n1", HOST, 7700, ""), new NodeAddress("n2", HOST, 7710, ""));
        try (PeerNetwork n1 = listen();
                RpcConnection n2 = new RpcConnection(address, TlsFiles.load(dir.resolve("n2")))) {
            n1.register(SECRET, CompletableFuture::completedFuture);
            n1.know(nodes, List.of(), Map.of());
            assertThat(call(n2, SECRET)).isEqualTo(REQUEST);

            n1.know(nodes, List.of(), Map.of("n2", old.plusSeconds(1)));
            assertThatThrownBy(() -> call(n2, SECRET)).hasMessageContaining("not valid");

            // Certificates are dated in whole seconds.
            Thread.sleep(1100);
            authority.issue(dir.resolve("fresh"), "n2", List.of(HOST));
            NodeCredentials.readFrom(dir.resolve("fresh")).writeTo(dir.resolve("n2"));
            Eventually.await(
                    "the new certificate",
                    () -> n2.call(SECRET, REQUEST, Duration.ofSeconds(30))
                            .handle((_, failure) -> failure == null)
                            .join());
        }
    }

    @Test
    void aNodeWithARetiredJoinSecretIsNotCalledEvenOnAnOpenConnection() throws Exception {
        Certificates authority = Certificates.create("test");
        DelegateAuthority secret = authority.delegate(Instant.now());
        secret.issue(Files.createDirectory(dir.resolve("n1")), "n1", List.of(HOST));
        authority.issue(dir.resolve("n2"), "n2", List.of(HOST));
        try (PeerNetwork n1 = listen();
                PeerNetwork n2 = new PeerNetwork(
                        "n2", new InetSocketAddress(address.getAddress(), 0), TlsFiles.load(dir.resolve("n2")))) {
            NodeAddress second = new NodeAddress("n2", HOST, 7710, "");
            List<NodeAddress> nodes = List.of(
                    new NodeAddress("n1", HOST, address.getPort() - (second.peerPort() - second.port()), ""), second);
            Function<Peers.Lane, byte[]> call = lane ->
                    n2.call(lane, "n1", SECRET, REQUEST, Duration.ofSeconds(30)).join();
            n1.register(SECRET, CompletableFuture::completedFuture);
            n1.know(nodes, List.of(), Map.of());
            n2.know(nodes, List.of(), Map.of());
            assertThat(call.apply(Peers.Lane.CONTROL)).isEqualTo(REQUEST);

            n2.know(
                    nodes,
                    List.of(),
                    Map.of(AddressBook.JOIN_SECRETS, secret.validFrom().plusSeconds(1)));
            for (Peers.Lane lane : List.of(Peers.Lane.CONTROL, Peers.Lane.READS)) {
                assertThatThrownBy(() -> call.apply(lane)).hasMessageContaining("retired");
            }
        }
    }

    @Test
    void norIsItByAClientWhoseAuthoritySaysSo() throws Exception {
        Certificates authority = Certificates.create("test");
        DelegateAuthority secret = authority.delegate(Instant.now());
        secret.issue(Files.createDirectory(dir.resolve("n1")), "n1", List.of(HOST));
        authority.save(dir);
        Path trusted = dir.resolve(TlsFiles.AUTHORITY);
        try (PeerNetwork _ = listen()) {
            authority.retireDelegatesIn(trusted, secret.validFrom());
            Certificates.create("another")
                    .retireDelegatesIn(trusted, secret.validFrom().plusSeconds(1));
            shakeHands(trusted);

            authority.retireDelegatesIn(trusted, secret.validFrom().plusSeconds(1));
            assertThatThrownBy(() -> shakeHands(trusted)).hasMessageContaining("retired join secret");
        }
    }

    private void shakeHands(Path trusted) throws IOException {
        try (SSLSocket socket = (SSLSocket)
                TrustedCertificates.context(trusted).getSocketFactory().createSocket(HOST, address.getPort())) {
            socket.startHandshake();
        }
    }

    private PeerNetwork listen() throws IOException {
        return Loopback.bind(free -> {
            address = new InetSocketAddress(InetAddress.ofLiteral(HOST), free.getPort());
            return new PeerNetwork("n1", address, TlsFiles.load(dir.resolve("n1")));
        });
    }

    private static byte[] call(RpcConnection connection, int method) {
        return connection.call(method, REQUEST, Duration.ofSeconds(30)).join();
    }
}
