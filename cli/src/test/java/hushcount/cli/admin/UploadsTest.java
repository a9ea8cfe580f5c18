package hushcount.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Api;
import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Loopback;
import hushcount.server.store.BackupCipher;
import hushcount.server.tls.Certificates;
import hushcount.server.tls.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadsTest {
    @Test
    @KnownBug(ids = "S800", shownBy = "the headers that a proxy may log")
    void noHeaderOpensTheFile(@TempDir Path dir) throws Exception {
        Certificates.create("cluster").save(dir);
        Path authorityKey = dir.resolve(Certificates.AUTHORITY_KEY);
        var sealed = new ByteArrayOutputStream();
        try (InputStream certificate = Files.newInputStream(dir.resolve(TlsFiles.AUTHORITY))) {
            new BackupCipher(
                            new byte[] {1},
                            CertificateFactory.getInstance("X.509")
                                    .generateCertificate(certificate)
                                    .getPublicKey())
                    .seal("day.plan", new ByteArrayInputStream(new byte[] {2}), sealed);
        }
        byte[] fileKey = BackupCipher.fileKey(
                BackupCipher.encapsulation(new ByteArrayInputStream(sealed.toByteArray()))
                        .orElseThrow(),
                Certificates.readKey(authorityKey));

        List<String> headers = new CopyOnWriteArrayList<>();
        HttpServer node = Loopback.bind(address -> HttpServer.create(address, 0));
        node.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestHeaders().values().forEach(headers::addAll);
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, -1);
            }
        });
        node.start();
        try {
            URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
            new Uploads(new Api(Api.httpClient(null), List.of(url), "token"), authorityKey)
                    .send(Files.write(dir.resolve("day.plan"), sealed.toByteArray()), Map.of());
        } finally {
            node.stop(0);
        }

        assertThat(headers).isNotEmpty();
        assertThat(headers)
                .as("the headers that a proxy may log")
                .doesNotContain(HexFormat.of().formatHex(fileKey));
    }
}
