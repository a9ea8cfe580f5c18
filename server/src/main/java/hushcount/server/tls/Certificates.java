package hushcount.server.tls;

import hushcount.rpc.RetiredSecrets;
import hushcount.rpc.TrustedCertificates;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.asn1.x509.Time;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority. Its key lets one join the cluster and restore backups, so no node is given it. */
public final class Certificates {
    public static final String AUTHORITY_KEY = "ca.key";

    private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
    // The longest that Apple's systems accept from a private authority is 825 days.
    private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);
    /** A machine whose clock is a day slow must still be able to connect. */
    public static final Duration BACKDATING = Duration.ofDays(7);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final X509Certificate authority;
    private final PrivateKey authorityKey;

    Certificates(X509Certificate authority, PrivateKey authorityKey) {
        this.authority = authority;
        this.authorityKey = authorityKey;
    }

    /** Makes a new authority, in memory. */
    public static Certificates create(String clusterId) throws IOException {
        try {
            KeyPair keys = newKeys();
            return selfSigned(name("hushcount cluster " + clusterId), keys);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate authority: " + e.getMessage(), e);
        }
    }

    private static Certificates selfSigned(X500Name name, KeyPair keys)
            throws GeneralSecurityException, OperatorCreationException, IOException {
        X509v3CertificateBuilder draft =
                draft(name, keys.getPublic(), name, keys.getPublic(), Instant.now(), AUTHORITY_LIFE);
        return new Certificates(sign(asAuthority(draft, 1), keys.getPrivate()), keys.getPrivate());
    }

    /** Whether its certificate forbids authorities below it, as those of releases before 4.0.0 do. */
    public boolean forbidsDelegates() {
        return authority.getBasicConstraints() == 0;
    }

    /** Replaces its certificate in a ca.pem by one of the same name and key that allows delegates. */
    public void allowDelegatesIn(Path file) throws IOException {
        try {
            X509Certificate renewed =
                    selfSigned(subject(), new KeyPair(authority.getPublicKey(), authorityKey)).authority;
            StringBuilder text = new StringBuilder();
            for (X509Certificate listed : TrustedCertificates.read(file)) {
                text.append(PemFiles.text(listed.equals(authority) ? renewed : listed));
            }
            PemFiles.writeText(file, text.toString());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot renew the authority's certificate: " + e.getMessage(), e);
        }
    }

    /** A new authority below this one. Its date is kept to the second. */
    public DelegateAuthority delegate(Instant now) throws IOException {
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder draft = draft(
                    subject(),
                    authority.getPublicKey(),
                    name("hushcount join secret of " + now),
                    keys.getPublic(),
                    now,
                    AUTHORITY_LIFE);
            return new DelegateAuthority(
                    PemFiles.text(authority),
                    PemFiles.text(sign(asAuthority(draft, 0), authorityKey)),
                    PemFiles.text(keys.getPrivate()));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a join secret: " + e.getMessage(), e);
        }
    }

    /** Reads what {@link #save} wrote. Other authorities that were added to ca.pem are passed over, so that no node trusts them. */
    public static Certificates load(Path dir) throws IOException {
        return load(dir.resolve(TlsFiles.AUTHORITY), dir.resolve(AUTHORITY_KEY));
    }

    public static Certificates load(Path file, Path keyFile) throws IOException {
        List<X509Certificate> candidates = TrustedCertificates.read(file);
        PrivateKey key = PemFiles.readKey(keyFile);
        OwnersProof.Challenge any = new OwnersProof.Challenge("", "");
        String proof = OwnersProof.make(key, any, OwnersProof.Purpose.MATCH);
        return candidates.stream()
                .filter(candidate -> OwnersProof.holds(proof, candidate.getPublicKey(), any, OwnersProof.Purpose.MATCH))
                .findFirst()
                .map(authority -> new Certificates(authority, key))
                .orElseThrow(
                        () -> new IOException(file + " has no certificate for the " + AUTHORITY_KEY + " beside it"));
    }

    /** Adds a line to a ca.pem, by which its readers refuse the delegates that became valid before that time. */
    public void retireDelegatesIn(Path file, Instant before) throws IOException {
        var retired = new RetiredSecrets(authority.getSubjectX500Principal().getName(), before);
        PemFiles.writeText(file, retired.line() + Files.readString(file));
    }

    /** Reads ca.key alone. */
    public static PrivateKey readKey(Path file) throws IOException {
        return PemFiles.readKey(file);
    }

    /** Writes ca.pem, which clients need, and ca.key, which is needed to add a node or renew a certificate. */
    public void save(Path dir) throws IOException {
        PemFiles.writeCertificate(dir.resolve(TlsFiles.AUTHORITY), authority);
        PemFiles.writeKey(dir.resolve(AUTHORITY_KEY), authorityKey);
    }

    /**
     * Writes a node's {@link TlsFiles} with a fresh key, replacing any that are there.
     *
     * @param hosts every DNS name and IP address by which the node is reached
     */
    public void issue(Path dir, String nodeId, List<String> hosts) throws IOException {
        issue(dir, nodeId, hosts, Instant.now());
    }

    void issue(Path dir, String nodeId, List<String> hosts, Instant now) throws IOException {
        PemFiles.writeCertificate(dir.resolve(TlsFiles.AUTHORITY), authority);
        credentials(nodeId, hosts, now).writeTo(dir);
    }

    NodeCredentials credentials(String nodeId, List<String> hosts, Instant now) throws IOException {
        try {
            KeyPair keys = newKeys();
            GeneralName[] names =
                    hosts.stream().distinct().map(Certificates::hostName).toArray(GeneralName[]::new);
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder draft = draft(
                            subject(), authority.getPublicKey(), name(nodeId), keys.getPublic(), now, NODE_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            return new NodeCredentials(PemFiles.text(sign(draft, authorityKey)), PemFiles.text(keys.getPrivate()));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make a certificate for " + nodeId + ": " + e.getMessage(), e);
        }
    }

    private X500Name subject() {
        return X500Name.getInstance(authority.getSubjectX500Principal().getEncoded());
    }

    private static X509v3CertificateBuilder asAuthority(X509v3CertificateBuilder draft, int levelsBelow)
            throws IOException {
        return draft.addExtension(Extension.basicConstraints, true, new BasicConstraints(levelsBelow))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    }

    private static GeneralName hostName(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private static X500Name name(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Name issuer, PublicKey issuerKey, X500Name subject, PublicKey subjectKey, Instant now, Duration life)
            throws GeneralSecurityException, IOException {
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new X509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        new Time(Date.from(now.minus(BACKDATING))),
                        new Time(Date.from(now.plus(life))),
                        subject,
                        SubjectPublicKeyInfo.getInstance(subjectKey.getEncoded()))
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, identifiers.createAuthorityKeyIdentifier(issuerKey));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }
}
