package hushcount.server.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Keys and certificates as PEM files, written atomically and readable by their owner alone. */
final class PemFiles {
    private static final Pattern PKCS8 =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----\\s*");

    private PemFiles() {}

    static PrivateKey readKey(Path file) throws IOException {
        String text = Files.readString(file, ISO_8859_1);
        Optional<PrivateKey> own = parseOwnKey(text);
        return own.isPresent() ? own.get() : parseKey(text, file.toString());
    }

    /** Bouncy Castle's jars are signed, so no cache holds their classes, and a node would check the signatures at every start. */
    private static Optional<PrivateKey> parseOwnKey(String text) {
        Matcher block = PKCS8.matcher(text);
        try {
            return block.matches()
                    ? Optional.of(KeyFactory.getInstance("EC")
                            .generatePrivate(new PKCS8EncodedKeySpec(
                                    Base64.getMimeDecoder().decode(block.group(1)))))
                    : Optional.empty();
        } catch (GeneralSecurityException | IllegalArgumentException ofAnotherKind) {
            return Optional.empty();
        }
    }

    static PrivateKey parseKey(String text, String origin) throws IOException {
        try (PEMParser parser = new PEMParser(new StringReader(text))) {
            // OpenSSL may write a curve's parameters before its key.
            for (Object block = parser.readObject(); block != null; block = parser.readObject()) {
                Object found = block instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : block;
                if (found instanceof PrivateKeyInfo key) {
                    return new JcaPEMKeyConverter().getPrivateKey(key);
                }
            }
            throw new IOException(origin + " does not hold an unencrypted private key. 'openssl pkey' decrypts one.");
        }
    }

    static void writeKey(Path file, PrivateKey key) throws IOException {
        writeText(file, text(key));
    }

    static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
        writeText(file, text(certificate));
    }

    static String text(PrivateKey key) throws IOException {
        return encode(new JcaPKCS8Generator(key, null));
    }

    static String text(X509Certificate certificate) throws IOException {
        return encode(certificate);
    }

    private static String encode(Object content) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(content);
        }
        return text.toString();
    }

    static void writeText(Path file, String text) throws IOException {
        // A temporary file is created with mode 0600.
        Path draft = Files.createTempFile(
                Files.createDirectories(file.toAbsolutePath().getParent()), "pem", ".tmp");
        Files.writeString(draft, text, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
