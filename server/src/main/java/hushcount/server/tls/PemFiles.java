package hushcount.server.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Keys and certificates as PEM files, written atomically and readable by their owner alone. */
final class PemFiles {
    private PemFiles() {}

    static PrivateKey readKey(Path file) throws IOException {
        return parseKey(Files.readString(file, ISO_8859_1), file.toString());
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
