package hushcount.server.tls;

import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.nio.file.Path;
import java.security.PublicKey;
import java.time.Instant;
import javax.net.ssl.SSLContext;

/** A node's TLS directory: the authorities it trusts, its certificate and its key. */
public final class TlsFiles {
    public static final String AUTHORITY = "ca.pem";
    public static final String CERTIFICATE = "node.pem";
    public static final String KEY = "node.key";

    private TlsFiles() {}

    /**
     * Returns the node's context for both ends of every connection. Each handshake uses the certificate and key that
     * are in the directory at that time, so renewing them needs no restart. A change of authorities does.
     */
    public static SSLContext load(Path dir) throws IOException {
        return TrustedCertificates.context(dir.resolve(AUTHORITY), new RenewingKeyManager(dir));
    }

    /** The public half of ca.key. */
    public static PublicKey authorityKey(Path dir) throws IOException {
        return TrustedCertificates.read(dir.resolve(AUTHORITY)).getFirst().getPublicKey();
    }

    /** When the node's certificate stops working. */
    public static Instant expiry(Path dir) throws IOException {
        return TrustedCertificates.read(dir.resolve(CERTIFICATE))
                .getFirst()
                .getNotAfter()
                .toInstant();
    }
}
