package hushcount.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** TLS contexts that trust the authorities in a PEM file, and no others. */
public final class TrustedCertificates {
    private TrustedCertificates() {}

    /** Without key managers the context suits a client. */
    public static SSLContext context(Path authorityFile, KeyManager... identity) throws IOException {
        try {
            KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
            anchors.load(null, null);
            for (X509Certificate authority : read(authorityFile)) {
                anchors.setCertificateEntry("authority-" + anchors.size(), authority);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(anchors);
            SSLContext context = SSLContext.getInstance("TLS");
            TrustManager checks = new TrustUnlessRetired(
                    (X509ExtendedTrustManager) trust.getTrustManagers()[0], RetiredSecrets.in(authorityFile));
            context.init(identity, new TrustManager[] {checks}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot set up TLS from " + authorityFile + ": " + e.getMessage(), e);
        }
    }

    /** Returns the file's certificates: at least one. */
    public static List<X509Certificate> read(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return certificates;
        } catch (NoSuchFileException e) {
            throw new IOException("the certificate file " + file + " does not exist", e);
        } catch (CertificateException e) {
            throw new IOException(file + " does not hold a PEM certificate: " + e.getMessage(), e);
        }
    }
}
