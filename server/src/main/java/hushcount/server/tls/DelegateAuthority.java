package hushcount.server.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.rpc.TrustedCertificates;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;

/**
 * An authority below the cluster's own, with which nodes sign their own certificates. It opens no backup. The cluster tells one
 * from another by when it became valid, and refuses those from before a time.
 *
 * @param root the cluster's ca.pem. All three are PEM text.
 */
public record DelegateAuthority(String root, String certificate, String key) {
    private static final Duration RENEWAL_AHEAD = Duration.ofDays(365);

    public Instant validFrom() throws IOException {
        return parsed().getNotBefore().toInstant();
    }

    /** When the delegate in a presented chain became valid. The earliest counts, since a caller can add certificates that sign nothing. */
    public static Instant validFrom(List<X509Certificate> chain) {
        return chain.stream()
                .skip(1)
                .map(issuer -> issuer.getNotBefore().toInstant())
                .min(Comparator.naturalOrder())
                .orElse(Instant.MAX);
    }

    /** As {@link Certificates#issue}. */
    public void issue(Path dir, String name, List<String> hosts) throws IOException {
        NodeCredentials own = new Certificates(parsed(), PemFiles.parseKey(key, "the join secret"))
                .credentials(name, hosts, Instant.now());
        // Written last, so that a key and certificate which a crash has left unmatched are replaced.
        Files.deleteIfExists(receipt(dir));
        PemFiles.writeText(dir.resolve(TlsFiles.AUTHORITY), root);
        new NodeCredentials(own.certificate() + certificate, own.key()).writeTo(dir);
        PemFiles.writeText(receipt(dir), receiptFor(name, hosts));
    }

    /** Leaves a certificate alone that this authority has issued for the same names, unless it nears its end. */
    public void issueIfDue(Path dir, String name, List<String> hosts) throws IOException {
        boolean stands = Files.exists(receipt(dir))
                && Files.readString(receipt(dir)).equals(receiptFor(name, hosts))
                && TrustedCertificates.read(dir.resolve(TlsFiles.CERTIFICATE))
                        .getFirst()
                        .getNotAfter()
                        .toInstant()
                        .isAfter(Instant.now().plus(RENEWAL_AHEAD));
        if (!stands) {
            issue(dir, name, hosts);
        }
    }

    @Override
    public String toString() {
        return "DelegateAuthority[hidden]";
    }

    private String receiptFor(String name, List<String> hosts) {
        return name + " " + hosts + "\n" + certificate;
    }

    private static Path receipt(Path dir) {
        return dir.resolve("issued-for");
    }

    private X509Certificate parsed() throws IOException {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(certificate.getBytes(UTF_8)));
        } catch (CertificateException e) {
            throw new IOException("the join secret's certificate is damaged", e);
        }
    }
}
