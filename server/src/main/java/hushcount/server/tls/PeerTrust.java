package hushcount.server.tls;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * The JDK's checks of a peer's certificate, at a date that keeps a wrong clock from cutting this node off.
 *
 * <ul>
 *   <li>The authority dates no certificate ahead, so one that is not valid yet shows only that the clock is slow.
 *   <li>If the clock is past this node's own certificate, it calls peers as of that one's start. They refuse it if it has really
 *       expired, and else tell it the time by which it checks its callers.
 * </ul>
 */
final class PeerTrust extends X509ExtendedTrustManager {
    private final List<X509Certificate> authorities;
    private final Supplier<X509Certificate> own;
    private final Supplier<Instant> agreedTime;

    PeerTrust(List<X509Certificate> authorities, Supplier<X509Certificate> own, Supplier<Instant> agreedTime) {
        this.authorities = authorities;
        this.own = own;
        this.agreedTime = agreedTime;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        checksFor(chain, dateForCallers()).checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checksFor(chain, dateForCallers()).checkClientTrusted(chain, type, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checksFor(chain, dateForCallers()).checkClientTrusted(chain, type, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        checksFor(chain, dateForCalling()).checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        checksFor(chain, dateForCalling()).checkServerTrusted(chain, type, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        checksFor(chain, dateForCalling()).checkServerTrusted(chain, type, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.toArray(X509Certificate[]::new);
    }

    private Instant dateForCallers() {
        return isPastOwn() ? agreedTime.get() : Instant.now();
    }

    private Instant dateForCalling() {
        return isPastOwn() ? own.get().getNotBefore().toInstant() : Instant.now();
    }

    private boolean isPastOwn() {
        return Instant.now().isAfter(own.get().getNotAfter().toInstant());
    }

    private X509ExtendedTrustManager checksFor(X509Certificate[] chain, Instant date) throws CertificateException {
        Set<TrustAnchor> anchors = authorities.stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet());
        try {
            PKIXBuilderParameters rules = new PKIXBuilderParameters(anchors, null);
            rules.setRevocationEnabled(false);
            rules.setDate(Date.from(
                    Collections.max(List.of(date, chain[0].getNotBefore().toInstant()))));
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(new CertPathTrustManagerParameters(rules));
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new CertificateException(e);
        }
    }
}
