package hushcount.server.tls;

import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents the newest sound pair of certificate and key that two files have held. */
final class RenewingKeyManager extends X509ExtendedKeyManager {
    private static final Logger LOG = LoggerFactory.getLogger(RenewingKeyManager.class);

    private record Identity(List<X509Certificate> chain, PrivateKey key) {
        String type() {
            return chain.getFirst().getPublicKey().getAlgorithm();
        }
    }

    private final Path certificateFile;
    private final Path keyFile;
    // An alias is an index here, so a handshake that spans a renewal still gets a certificate and key that match.
    private final List<Identity> identities = new ArrayList<>();
    private List<FileTime> versionInUse;
    private String lastComplaint = "";

    RenewingKeyManager(Path certificateFile, Path keyFile) throws IOException {
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
        versionInUse = version();
        identities.add(read());
    }

    private List<FileTime> version() throws IOException {
        return List.of(Files.getLastModifiedTime(certificateFile), Files.getLastModifiedTime(keyFile));
    }

    private Identity read() throws IOException {
        Identity identity = new Identity(TrustedCertificates.read(certificateFile), PemFiles.readKey(keyFile));
        try {
            Signature signature =
                    Signature.getInstance(identity.type().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
            signature.initSign(identity.key);
            byte[] signed = signature.sign();
            signature.initVerify(identity.chain.getFirst());
            if (!signature.verify(signed)) {
                throw new IOException(keyFile + " is not the key of " + certificateFile);
            }
        } catch (GeneralSecurityException e) {
            throw new IOException(
                    keyFile + " and " + certificateFile + " must hold a matching RSA or elliptic-curve key", e);
        }
        return identity;
    }

    /** Of the certificate in use, which is not the file's while that cannot be used. */
    Instant expiry() {
        return certificate().getNotAfter().toInstant();
    }

    X509Certificate certificate() {
        return chain().getFirst();
    }

    List<X509Certificate> chain() {
        return identity(newest()).chain;
    }

    /** Files that cannot be used are tried again each time, since a change of owner leaves their times as they are. */
    private synchronized int newest() {
        try {
            List<FileTime> version = version();
            if (!version.equals(versionInUse)) {
                identities.add(read());
                versionInUse = version;
                lastComplaint = "";
                LOG.info("Using the renewed certificate in {}", certificateFile);
            }
        } catch (IOException | RuntimeException e) {
            if (!e.toString().equals(lastComplaint)) {
                lastComplaint = e.toString();
                LOG.warn("Keeping the certificate in use: {}", lastComplaint);
            }
        }
        return identities.size() - 1;
    }

    private synchronized Identity identity(int index) {
        return identities.get(index);
    }

    private @Nullable String newestAlias(String... keyTypes) {
        int newest = newest();
        return List.of(keyTypes).contains(identity(newest).type()) ? Integer.toString(newest) : null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return identity(Integer.parseInt(alias)).chain.toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return identity(Integer.parseInt(alias)).key;
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return newestAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return newestAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return newestAlias(keyType);
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return newestAlias(keyType);
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        return getServerAliases(keyType, issuers);
    }

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        String alias = newestAlias(keyType);
        return alias == null ? null : new String[] {alias};
    }
}
