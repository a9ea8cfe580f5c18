package hushcount.server.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;

/**
 * Encrypts and authenticates a stream of any length under its name. The stream is a version byte, a random salt from
 * which its key is derived, and blocks in AES-GCM whose nonce is their number. Only the last block is short, so a cut
 * shows.
 */
public final class AuthenticatedStream {
    private static final int VERSION = 1;
    private static final int SALT_BYTES = 32;
    private static final int BLOCK_BYTES = 1 << 16;
    private static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    /** The stream is damaged, or was sealed under another secret or name. */
    public static final class BrokenSealException extends IOException {
        private static final long serialVersionUID = 1;

        BrokenSealException(String message) {
            super(message);
        }
    }

    private final byte[] secret;

    public AuthenticatedStream(byte[] secret) {
        this.secret = secret.clone();
    }

    public static long sealedBytes(long plainBytes) {
        return 1 + SALT_BYTES + plainBytes + (plainBytes / BLOCK_BYTES + 1) * TAG_BYTES;
    }

    public void seal(String name, InputStream plain, OutputStream out) throws IOException {
        seal(name, plain, out, new SecureRandom());
    }

    public void seal(String name, InputStream plain, OutputStream out, SecureRandom random) throws IOException {
        byte[] salt = new byte[SALT_BYTES];
        random.nextBytes(salt);
        out.write(VERSION);
        out.write(salt);
        transform(Cipher.ENCRYPT_MODE, salt, name, BLOCK_BYTES, plain, out);
    }

    /** What was written is of no use unless this returns. */
    public void open(String name, InputStream sealed, OutputStream out) throws IOException {
        int version = sealed.read();
        byte[] salt = sealed.readNBytes(SALT_BYTES);
        if (version != VERSION || salt.length < SALT_BYTES) {
            throw new BrokenSealException("it is not a sealed file of version " + VERSION);
        }
        transform(Cipher.DECRYPT_MODE, salt, name, BLOCK_BYTES + TAG_BYTES, sealed, out);
    }

    private void transform(int mode, byte[] salt, String name, int fullBlock, InputStream in, OutputStream out)
            throws IOException {
        try {
            SecretKey key = KDF.getInstance("HKDF-SHA256")
                    .deriveKey(
                            "AES",
                            HKDFParameterSpec.ofExtract()
                                    .addIKM(secret)
                                    .addSalt(salt)
                                    .thenExpand(name.getBytes(StandardCharsets.UTF_8), 32));
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            byte[] block = new byte[fullBlock];
            int length = fullBlock;
            for (long number = 0; length == fullBlock; number++) {
                length = in.readNBytes(block, 0, fullBlock);
                cipher.init(
                        mode,
                        key,
                        new GCMParameterSpec(
                                TAG_BYTES * Byte.SIZE,
                                ByteBuffer.allocate(NONCE_BYTES).putLong(number).array()));
                out.write(cipher.doFinal(block, 0, length));
            }
        } catch (AEADBadTagException e) {
            throw new BrokenSealException("it is damaged, cut short or renamed, or it or its key is another cluster's");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks HKDF or AES-GCM", e);
        }
    }
}
