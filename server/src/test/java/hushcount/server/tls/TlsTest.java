package hushcount.server.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcServer;
import hushcount.rpc.TrustedCertificates;
import hushcount.rpc.WireProtocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
    private static final String HOST = "127.0.0.1";
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    @TempDir
    Path dir;

    private Certificates authority;
    private RpcServer server;

    @BeforeEach
    void start() throws IOException {
        Certificates.create("test").save(dir);
        authority = Certificates.load(dir);
        server = new RpcServer(ANY_PORT, node(authority, "n1", HOST));
        server.register(1, CompletableFuture::completedFuture);
    }

    @AfterEach
    void stop() {
        server.close();
    }

    private SSLContext node(Certificates signer, String id, String host) throws IOException {
        signer.issue(dir.resolve(id), id, List.of(host));
        return TlsFiles.load(dir.resolve(id));
    }

    private static void echo(RpcServer server, String host, SSLContext tls) {
        echo(server, WireProtocol.PEER, host, tls);
    }

    private static void echo(RpcServer server, WireProtocol protocol, String host, SSLContext tls) {
        byte[] request = new byte[600_000];
        new Random(1).nextBytes(request);
        try (RpcConnection connection =
                new RpcConnection(InetSocketAddress.createUnresolved(host, server.port()), tls, protocol, "token")) {
            assertThat(connection.call(1, request, Duration.ofSeconds(30)).join())
                    .isEqualTo(request);
        }
    }

    private void copy(String from, String to) throws IOException {
        Files.copy(dir.resolve(from), dir.resolve(to), StandardCopyOption.REPLACE_EXISTING);
    }

    @Test
    void anotherAuthorityInTheOperatorsFileReachesNoNode() throws IOException {
        Path file = dir.resolve(TlsFiles.AUTHORITY);
        String own = Files.readString(file);
        Path elsewhere = Files.createDirectory(dir.resolve("elsewhere"));
        Certificates.create("other").save(elsewhere);
        String other = Files.readString(elsewhere.resolve(TlsFiles.AUTHORITY));

        Files.writeString(file, other + own);
        echo(server, HOST, node(Certificates.load(dir), "n2", HOST));
        assertThat(dir.resolve("n2").resolve(TlsFiles.AUTHORITY)).hasContent(own);

        Files.writeString(file, other);
        assertThatThrownBy(() -> Certificates.load(dir)).hasMessageContaining("no certificate for the ca.key");
    }

    @Test
    void peersMustBeSignedByTheClustersAuthority() throws IOException {
        Certificates.create("test").issue(dir.resolve("stranger"), "n2", List.of(HOST));
        copy("ca.pem", "stranger/ca.pem");
        SSLContext stranger = TlsFiles.load(dir.resolve("stranger"));
        SSLContext anonymous = TrustedCertificates.context(dir.resolve("ca.pem"));

        echo(server, HOST, node(authority, "n2", "n2.example"));
        for (SSLContext refused : new SSLContext[] {stranger, anonymous, null}) {
            assertThatThrownBy(() -> echo(server, HOST, refused)).hasMessageContaining("RpcException");
        }
    }

    @Test
    void aNodeWhoseClockIsYearsSlowTakesItsPeersButNoExpiredCertificate() throws IOException {
        Duration years = Duration.ofDays(3000);
        authority.issue(dir.resolve("later"), "n2", List.of(HOST), Instant.now().plus(years));
        SSLContext later = TlsFiles.load(dir.resolve("later"));
        echo(server, HOST, later);
        try (RpcServer called = new RpcServer(ANY_PORT, later)) {
            called.register(1, CompletableFuture::completedFuture);
            echo(called, HOST, TlsFiles.load(dir.resolve("n1")));
        }

        authority.issue(
                dir.resolve("expired"), "n3", List.of(HOST), Instant.now().minus(years));
        SSLContext expired = TlsFiles.load(dir.resolve("expired"));
        assertThatThrownBy(() -> echo(server, HOST, expired)).hasMessageContaining("RpcException");
    }

    /** To such a node its own certificate has expired like its peer's. The peer here asks for none, so only the node judges. */
    @Test
    void aNodeWhoseClockIsPastAllCertificatesReachesItsPeers() throws IOException {
        Instant issued = Instant.now().minus(Duration.ofDays(3000));
        authority.issue(dir.resolve("ahead"), "n2", List.of(HOST), issued);
        authority.issue(dir.resolve("peer"), "n3", List.of(HOST), issued);
        SSLContext ahead = TlsFiles.load(dir.resolve("ahead"));
        try (RpcServer peer = new RpcServer(ANY_PORT, TlsFiles.load(dir.resolve("peer")), "token"::equals)) {
            peer.register(1, CompletableFuture::completedFuture);
            assertThatCode(() -> echo(peer, WireProtocol.INGEST, HOST, ahead))
                    .as("a call from a node whose clock is years ahead")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aNodeWhoseClockIsPastAllCertificatesTakesCallersOnlyByItsPeersTime() throws IOException {
        Instant issued = Instant.now().minus(Duration.ofDays(3000));
        authority.issue(dir.resolve("ahead"), "n2", List.of(HOST), issued);
        authority.issue(dir.resolve("peer"), "n3", List.of(HOST), issued);
        TlsFiles ahead = new TlsFiles(dir.resolve("ahead"));
        try (RpcServer called = new RpcServer(ANY_PORT, ahead.context())) {
            called.register(1, CompletableFuture::completedFuture);
            assertThatThrownBy(() -> echo(called, HOST, TlsFiles.load(dir.resolve("peer"))))
                    .hasMessageContaining("RpcException");

            ahead.fallBackOn(() -> issued);
            echo(called, HOST, TlsFiles.load(dir.resolve("peer")));
            assertThatThrownBy(() -> echo(called, HOST, TlsFiles.load(dir.resolve("n1"))))
                    .as("from a node that is sure that the certificate has expired")
                    .hasMessageContaining("RpcException");
        }
    }

    @Test
    void clientsCheckTheAuthorityAndTheHostName() throws IOException {
        SSLContext client = TrustedCertificates.context(dir.resolve("ca.pem"));
        SSLContext elsewhere = node(Certificates.create("other"), "n9", HOST);
        try (RpcServer ingest = new RpcServer(ANY_PORT, TlsFiles.load(dir.resolve("n1")), "token"::equals)) {
            ingest.register(1, CompletableFuture::completedFuture);

            echo(ingest, WireProtocol.INGEST, HOST, client);
            assertThatThrownBy(() -> echo(ingest, WireProtocol.INGEST, "localhost", client))
                    .hasMessageContaining("matching localhost");
            assertThatThrownBy(() -> echo(ingest, WireProtocol.INGEST, HOST, elsewhere))
                    .hasMessageContaining("certification path");
        }
    }

    @Test
    void aRenewalTakesEffectOnceBothFilesAreInPlace() throws IOException {
        authority.issue(dir.resolve("renewed"), "n1", List.of("localhost"));

        copy("renewed/node.pem", "n1/node.pem");
        echo(server, HOST, node(authority, "n2", HOST));
        assertThatThrownBy(() -> TlsFiles.load(dir.resolve("n1"))).hasMessageContaining("is not the key of");

        copy("renewed/node.key", "n1/node.key");
        echo(server, "localhost", node(authority, "n2", HOST));
    }

    @Test
    void aRenewalThatWasUnreadableIsUsedOnceItCanBeRead() throws IOException {
        TlsFiles files = new TlsFiles(dir.resolve("n1"));
        Instant before = files.expiry();
        authority.issue(
                dir.resolve("renewed"),
                "n1",
                List.of("localhost"),
                Instant.now().plus(Duration.ofDays(9)));
        Path key = dir.resolve("n1/node.key");
        copy("renewed/node.pem", "n1/node.pem");
        Files.writeString(key, "");
        Files.setLastModifiedTime(key, FileTime.fromMillis(0));
        echo(server, HOST, node(authority, "n2", HOST));
        assertThat(files.expiry()).isEqualTo(before);

        // Like a change of its owner, this leaves the file's time as it was.
        copy("renewed/node.key", "n1/node.key");
        Files.setLastModifiedTime(key, FileTime.fromMillis(0));
        echo(server, "localhost", node(authority, "n2", HOST));
        assertThat(files.expiry()).isAfter(before);
    }

    @Test
    void aKeyMayBeInOpenSslsOlderForm() throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
        PrivateKey key = generator.generateKeyPair().getPrivate();
        Path file = dir.resolve("http.key");
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(key);
        }

        assertThat(file).content().startsWith("-----BEGIN RSA PRIVATE KEY");
        assertThat(PemFiles.readKey(file)).isEqualTo(key);
    }

    @Test
    void keysArePrivateAndTheAuthoritysStaysBehind() throws IOException {
        assertThat(Files.getPosixFilePermissions(dir.resolve("ca.key")))
                .isEqualTo(Files.getPosixFilePermissions(dir.resolve("n1/node.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(dir.resolve("n1").toFile().list()).containsExactlyInAnyOrder("ca.pem", "node.pem", "node.key");
        assertThat(new TlsFiles(dir.resolve("n1")).expiry())
                .isAfter(Instant.now().plus(Duration.ofDays(700)));
    }

    @Test
    void aWrongFileIsNamed() {
        assertThatThrownBy(() -> TrustedCertificates.context(dir.resolve("ca.key")))
                .hasMessageContaining("ca.key does not hold a PEM certificate");
    }
}
