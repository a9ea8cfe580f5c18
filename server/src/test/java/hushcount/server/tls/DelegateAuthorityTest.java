package hushcount.server.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DelegateAuthorityTest {
    @TempDir
    Path dir;

    @Test
    void aCertificateIsKeptUntilTheSecretOrTheNamesChange() throws IOException {
        Certificates root = Certificates.create("test");
        DelegateAuthority first = root.delegate(Instant.now());
        String issued = issue(first, "a.example.com");

        assertThat(issue(first, "a.example.com")).isEqualTo(issued);
        String renamed = issue(first, "b.example.com");
        assertThat(renamed).isNotEqualTo(issued);
        assertThat(issue(root.delegate(Instant.now()), "b.example.com")).isNotEqualTo(renamed);
    }

    @Test
    void addingANewerCertificateToAChainDoesNotMakeItsSecretNewer() throws IOException {
        Certificates root = Certificates.create("test");
        DelegateAuthority secret = root.delegate(Instant.now());
        issue(secret, "a.example.com");
        List<X509Certificate> chain = new ArrayList<>(TrustedCertificates.read(dir.resolve(TlsFiles.CERTIFICATE)));
        root.issue(dir, "n2", List.of("b.example.com"), Instant.now().plus(Duration.ofDays(1)));
        chain.addAll(1, TrustedCertificates.read(dir.resolve(TlsFiles.CERTIFICATE)));

        assertThat(DelegateAuthority.validFrom(chain)).isEqualTo(secret.validFrom());
    }

    @Test
    void aCertificateThatIsNotValidYetIsReplaced() throws IOException {
        Certificates root = Certificates.create("test");
        DelegateAuthority secret = root.delegate(Instant.now());
        issue(secret, "a.example.com");
        root.issue(dir, "n1", List.of("a.example.com"), Instant.now().plus(Duration.ofDays(400)));
        String fromTheFuture = Files.readString(dir.resolve(TlsFiles.CERTIFICATE));
        assertThat(issue(secret, "a.example.com"))
                .as("a certificate from a clock that was ahead")
                .isNotEqualTo(fromTheFuture);
    }

    @Test
    void aSecretThatIsNotValidYetSpoilsNoCertificate() throws IOException {
        Certificates root = Certificates.create("test");
        String issued = issue(root.delegate(Instant.now()), "a.example.com");
        DelegateAuthority early = root.delegate(Instant.now().plus(Duration.ofDays(8)));

        assertThatThrownBy(() -> issue(early, "a.example.com")).hasMessageContaining("valid only from");
        assertThat(dir.resolve(TlsFiles.CERTIFICATE)).content().isEqualTo(issued);
    }

    private String issue(DelegateAuthority secret, String host) throws IOException {
        secret.issueIfDue(dir, "n1", List.of(host), Optional.of(Instant.now()));
        return Files.readString(dir.resolve(TlsFiles.CERTIFICATE));
    }
}
