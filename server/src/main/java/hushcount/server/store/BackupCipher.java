package hushcount.server.store;

import hushcount.server.store.AuthenticatedStream.BrokenSealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.util.Optional;
import javax.crypto.KEM;
import org.jspecify.annotations.Nullable;

/**
 * Seals a backup's files so that the nodes can write them and cannot read them. A file is a version byte, a fresh key that
 * is encapsulated for the recipient (DHKEM on P-256, RFC 9180), and a {@link AuthenticatedStream} under that key and the cluster's
 * secret. The recipient's private key yields one file's key at a time. The cluster's secret keeps those who know only
 * the public key from making up a file.
 *
 * <p>A file of stored format 1 is a bare {@link AuthenticatedStream} under the cluster's secret. It still opens.
 */
public final class BackupCipher {
    private static final int VERSION = 2;
    private static final String ALGORITHM = "DHKEM";
    /** An uncompressed point. */
    private static final int ENCAPSULATION_BYTES = 65;

    private final byte[] clusterSecret;
    private final PublicKey recipient;

    public BackupCipher(byte[] clusterSecret, PublicKey recipient) {
        this.clusterSecret = clusterSecret.clone();
        this.recipient = recipient;
    }

    /** Reads the start of a file, and tells whether opening it takes a {@link #fileKey}. */
    public static Optional<byte[]> encapsulation(InputStream sealed) throws IOException {
        return sealed.read() == VERSION ? Optional.of(sealed.readNBytes(ENCAPSULATION_BYTES)) : Optional.empty();
    }

    /** The key of one file, which tells nothing about any other. */
    public static byte[] fileKey(byte[] encapsulation, PrivateKey key) throws BrokenSealException {
        try {
            return KEM.getInstance(ALGORITHM)
                    .newDecapsulator(key)
                    .decapsulate(encapsulation)
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new BrokenSealException("it is damaged, or the key is not a cluster's ca.key");
        }
    }

    public void seal(String name, InputStream plain, OutputStream out) throws IOException {
        KEM.Encapsulated fresh;
        try {
            fresh = KEM.getInstance(ALGORITHM).newEncapsulator(recipient).encapsulate();
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot seal for the cluster's authority: " + e.getMessage(), e);
        }
        out.write(VERSION);
        out.write(fresh.encapsulation());
        sealing(fresh.key().getEncoded()).seal(name, plain, out);
    }

    /** What was written is of no use unless this returns. */
    public void open(String name, byte @Nullable [] fileKey, InputStream sealed, OutputStream out) throws IOException {
        PushbackInputStream in = new PushbackInputStream(sealed);
        byte[] version = in.readNBytes(1);
        in.unread(version);
        if (version.length == 0 || version[0] != VERSION) {
            new AuthenticatedStream(clusterSecret).open(name, in, out);
        } else if (fileKey == null) {
            throw new BrokenSealException(
                    "it came without its key, which `hushcount admin restore` derives from ca.key");
        } else {
            var _ = encapsulation(in);
            sealing(fileKey).open(name, in, out);
        }
    }

    private AuthenticatedStream sealing(byte[] fileKey) {
        return new AuthenticatedStream(ByteBuffer.allocate(clusterSecret.length + fileKey.length)
                .put(clusterSecret)
                .put(fileKey)
                .array());
    }
}
