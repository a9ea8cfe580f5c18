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
import java.util.function.Supplier;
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

    private final RenewingKeyManager own;
    private final RenewingKeyManager forHttp;
    private final SSLContext context;
    private final SSLContext httpContext;
    private volatile Supplier<Instant> agreedTime = Instant::now;

    /** All that a running node presents. */
    public TlsFiles(Path dir) throws IOException {
        own = identityIn(dir);
        context = context(dir, own, () -> agreedTime.get());
        Path certificate = dir.resolve(HTTP_CERTIFICATE);
        Path key = dir.resolve(HTTP_KEY);
        boolean hasOperatorsOwn = Files.exists(certificate) || Files.exists(key);
        forHttp = hasOperatorsOwn ? new RenewingKeyManager(certificate, key) : own;
        httpContext = hasOperatorsOwn ? TrustedCertificates.context(dir.resolve(AUTHORITY), forHttp) : context;
    }

    /**
     * Returns the node's context for both ends of every connection. Each handshake uses the certificate and key that
     * are in the directory at that time, so renewing them needs no restart. A change of authorities does.
     */
    public static SSLContext load(Path dir) throws IOException {
        return context(dir, identityIn(dir), Instant::now);
    }

    private static RenewingKeyManager identityIn(Path dir) throws IOException {
        return new RenewingKeyManager(dir.resolve(CERTIFICATE), dir.resolve(KEY));
    }

    /** As {@link #load} gives it. */
    public SSLContext context() {
        return context;
    }

    /** Gives the time by which callers are checked while this node's own clock is past its certificate. */
    public void fallBackOn(Supplier<Instant> peersTime) {
        agreedTime = peersTime;
    }

    private static SSLContext context(Path dir, RenewingKeyManager identity, Supplier<Instant> agreedTime)
            throws IOException {
        TrustManager trust =
                new PeerTrust(TrustedCertificates.read(dir.resolve(AUTHORITY)), identity::certificate, agreedTime);
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {identity}, new TrustManager[] {trust}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot set up TLS from " + dir + ": " + e.getMessage(), e);
        }
    }

    /** The same with the operator's own certificate, if the directory has one or its key. */
    public SSLContext httpContext() {
        return httpContext;
    }

    /** The public half of ca.key. */
    public static PublicKey authorityKey(Path dir) throws IOException {
        return TrustedCertificates.read(dir.resolve(AUTHORITY)).getFirst().getPublicKey();
    }

    /** Of the certificate in use; see {@link DelegateAuthority#validFrom(java.util.List)}. */
    public Instant joinSecretValidFrom() {
        return DelegateAuthority.validFrom(own.chain());
    }

    /** When the first of the certificates in use stops working. */
    public Instant expiry() {
        return Collections.min(List.of(own.expiry(), forHttp.expiry()));
    }
}
