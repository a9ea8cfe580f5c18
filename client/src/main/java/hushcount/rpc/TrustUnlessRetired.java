package hushcount.rpc;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** The JDK's checks of a chain of certificates, which must also hold none of the {@link RetiredSecrets}. */
final class TrustUnlessRetired extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager usual;
    private final List<RetiredSecrets> retired;

    TrustUnlessRetired(X509ExtendedTrustManager usual, List<RetiredSecrets> retired) {
        this.usual = usual;
        this.retired = retired;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        usual.checkServerTrusted(unlessRetired(chain), type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        usual.checkServerTrusted(unlessRetired(chain), type, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        usual.checkServerTrusted(unlessRetired(chain), type, engine);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        usual.checkClientTrusted(unlessRetired(chain), type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        usual.checkClientTrusted(unlessRetired(chain), type, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        usual.checkClientTrusted(unlessRetired(chain), type, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return usual.getAcceptedIssuers();
    }

    private X509Certificate[] unlessRetired(X509Certificate[] chain) throws CertificateException {
        if (retired.stream().anyMatch(secrets -> Arrays.stream(chain).anyMatch(secrets::include))) {
            throw new CertificateException("its certificate comes from a retired join secret");
        }
        return chain;
    }
}
