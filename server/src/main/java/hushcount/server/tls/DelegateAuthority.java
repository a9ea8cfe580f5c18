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
import java.util.Optional;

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

    public Instant written() throws IOException {
        return validFrom().plus(Certificates.BACKDATING);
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
        issue(dir, name, hosts, Instant.now());
    }

    private void issue(Path dir, String name, List<String> hosts, Instant now) throws IOException {
        // Peers accept any date within this authority's life, and then tell the node the time.
        Instant plausible = Instant.ofEpochMilli(Math.clamp(
                now.toEpochMilli(),
                written().toEpochMilli(),
                parsed().getNotAfter().toInstant().toEpochMilli()));
        NodeCredentials own = new Certificates(parsed(), PemFiles.parseKey(key, "the join secret"))
                .credentials(name, hosts, plausible);
        // Written last, so that a key and certificate which a crash has left unmatched are replaced.
        Files.deleteIfExists(receipt(dir));
        PemFiles.writeText(dir.resolve(TlsFiles.AUTHORITY), root);
        new NodeCredentials(own.certificate() + certificate, own.key()).writeTo(dir);
        PemFiles.writeText(receipt(dir), receiptFor(name, hosts));
    }

    /**
     * Leaves a certificate alone that this authority has issued for the same names, unless it nears its end or is not valid yet.
     * Only the cluster's time can show the latter, since this machine's clock may be the slow one.
     */
    public void issueIfDue(Path dir, String name, List<String> hosts, Optional<Instant> clusterTime)
            throws IOException {
        Instant now = clusterTime.orElseGet(Instant::now);
        if (clusterTime.isPresent() && now.isBefore(validFrom())) {
            throw new IOException("the join secret is valid only from " + validFrom() + "; write another");
        }
        if (Files.exists(receipt(dir)) && Files.readString(receipt(dir)).equals(receiptFor(name, hosts))) {
            X509Certificate own =
                    TrustedCertificates.read(dir.resolve(TlsFiles.CERTIFICATE)).getFirst();
            boolean isEarly =
                    clusterTime.isPresent() && now.isBefore(own.getNotBefore().toInstant());
            if (!isEarly && own.getNotAfter().toInstant().isAfter(now.plus(RENEWAL_AHEAD))) {
                return;
            }
        }
        issue(dir, name, hosts, now);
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
