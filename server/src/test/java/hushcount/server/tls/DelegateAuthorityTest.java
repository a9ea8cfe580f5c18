package hushcount.server.tls;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelegateAuthorityTest {
    @TempDir
    Path dir;

    @Test
    void aCertificateIsKeptUntilTheSecretOrTheNamesChange() throws IOException {
        Certificates root = Certificates.create("test");
        DelegateAuthority first = root.delegate();
        String issued = issue(first, "a.example.com");

        assertThat(issue(first, "a.example.com")).isEqualTo(issued);
        String renamed = issue(first, "b.example.com");
        assertThat(renamed).isNotEqualTo(issued);
        assertThat(issue(root.delegate(), "b.example.com")).isNotEqualTo(renamed);
    }

    @Test
    void addingANewerCertificateToAChainDoesNotMakeItsSecretNewer() throws IOException {
        Certificates root = Certificates.create("test");
        DelegateAuthority secret = root.delegate();
        issue(secret, "a.example.com");
        List<X509Certificate> chain = new ArrayList<>(TrustedCertificates.read(dir.resolve(TlsFiles.CERTIFICATE)));
        root.issue(dir, "n2", List.of("b.example.com"), Instant.now().plus(Duration.ofDays(1)));
        chain.addAll(1, TrustedCertificates.read(dir.resolve(TlsFiles.CERTIFICATE)));

        assertThat(DelegateAuthority.validFrom(chain)).isEqualTo(secret.validFrom());
    }

    @Test
    @KnownBug(ids = "H262", shownBy = "a certificate from a clock that was ahead")
    void aCertificateThatIsNotValidYetIsReplaced() throws IOException {
        Certificates root = Certificates.create("test");
        DelegateAuthority secret = root.delegate();
        issue(secret, "a.example.com");
        root.issue(dir, "n1", List.of("a.example.com"), Instant.now().plus(Duration.ofDays(400)));
        String fromTheFuture = Files.readString(dir.resolve(TlsFiles.CERTIFICATE));
        assertThat(issue(secret, "a.example.com"))
                .as("a certificate from a clock that was ahead")
                .isNotEqualTo(fromTheFuture);
    }

    private String issue(DelegateAuthority secret, String host) throws IOException {
        secret.issueIfDue(dir, "n1", List.of(host));
        return Files.readString(dir.resolve(TlsFiles.CERTIFICATE));
    }
}
