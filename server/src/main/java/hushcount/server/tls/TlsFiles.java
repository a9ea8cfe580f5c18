package hushcount.server.tls;

import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** A node's TLS directory: the authorities it trusts, its certificate and its key. */
public final class TlsFiles {
    public static final String AUTHORITY = "ca.pem";
    public static final String CERTIFICATE = "node.pem";
    public static final String KEY = "node.key";
    private static final String HTTP_CERTIFICATE = "http.pem";
    private static final String HTTP_KEY = "http.key";

    private TlsFiles() {}

    /**
     * Returns the node's context for both ends of every connection. Each handshake uses the certificate and key that
     * are in the directory at that time, so renewing them needs no restart. A change of authorities does.
     */
    public static SSLContext load(Path dir) throws IOException {
        KeyManager identity = new RenewingKeyManager(dir.resolve(CERTIFICATE), dir.resolve(KEY));
        TrustManager trust = new PeerTrust(TrustedCertificates.read(dir.resolve(AUTHORITY)));
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {identity}, new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot set up TLS from " + dir + ": " + e.getMessage(), e);
        }
    }

    /** The same with the operator's own certificate, if the directory has one or its key. */
    public static Optional<SSLContext> loadForHttp(Path dir) throws IOException {
        Path certificate = dir.resolve(HTTP_CERTIFICATE);
        Path key = dir.resolve(HTTP_KEY);
        return Files.exists(certificate) || Files.exists(key)
                ? Optional.of(
                        TrustedCertificates.context(dir.resolve(AUTHORITY), new RenewingKeyManager(certificate, key)))
                : Optional.empty();
    }

    /** The public half of ca.key. */
    public static PublicKey authorityKey(Path dir) throws IOException {
        return TrustedCertificates.read(dir.resolve(AUTHORITY)).getFirst().getPublicKey();
    }

    /** When the first of the node's certificates stops working. */
    public static Instant expiry(Path dir) throws IOException {
        Instant own = notAfter(dir.resolve(CERTIFICATE));
        Path http = dir.resolve(HTTP_CERTIFICATE);
        return Files.exists(http) ? Collections.min(List.of(own, notAfter(http))) : own;
    }

    private static Instant notAfter(Path certificate) throws IOException {
        return TrustedCertificates.read(certificate).getFirst().getNotAfter().toInstant();
    }
}
