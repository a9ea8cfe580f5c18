package hushcount.server.store;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import javax.crypto.Cipher;
import javax.crypto.ShortBufferException;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A key for AES in counter mode. It lies on the same disk as what it encrypts, so it keeps no secret from someone who can
 * read that disk today. Its purpose is erasure: once these few bytes are gone, every remnant of the day is unreadable.
 *
 * <p>Its file ends in its own CRC32C, little-endian. All such files have the same CRC32C as a whole, so destroying the key
 * does not break the seal of a snapshot that links to it.
 */
public final class DayKey {
    private static final FileFormat FORMAT = new FileFormat("HCDK", 1);
    private static final int KEY_BYTES = 16;
    private static final int CIPHER_BLOCK_BYTES = 16;
    private static final int CHECKSUM_AT = 2 * Integer.BYTES + 1 + KEY_BYTES;
    private static final int FILE_BYTES = CHECKSUM_AT + Integer.BYTES;

    private final SecretKeySpec key;

    /** Making a cipher and expanding its key costs more than a small read. These go with the key, when that is forgotten. */
    private final Queue<Cipher> spareCiphers = new ArrayBlockingQueue<>(4);

    /** Encrypts or decrypts consecutive bytes, which in counter mode is the same thing. */
    public final class Stream implements AutoCloseable {
        private final Cipher cipher;

        private Stream(Cipher cipher) {
            this.cipher = cipher;
        }

        /** The arrays should differ, or the JDK copies the input first. */
        public void apply(byte[] input, int from, int length, byte[] output, int to) {
            try {
                cipher.update(input, from, length, output, to);
            } catch (ShortBufferException e) {
                throw new IllegalArgumentException(e);
            }
        }

        /** Must come only once. */
        @Override
        public void close() {
            spareCiphers.offer(cipher);
        }
    }

    private DayKey(byte[] bytes) {
        key = new SecretKeySpec(bytes, "AES");
    }

    public static DayKey draw(SecureRandom random) {
        byte[] bytes = new byte[KEY_BYTES];
        random.nextBytes(bytes);
        return new DayKey(bytes);
    }

    /** Empty if the key has been destroyed. A file that is missing or damaged never reads as that. */
    public static Optional<DayKey> readFrom(Path file) throws IOException {
        byte[] bytes = read(file);
        if (!isSound(bytes)) {
            // A read that meets the key's destruction may get some of each content.
            bytes = read(file);
        }
        if (!isSound(bytes)) {
            throw new DamagedFileException(file, "it fails its checksum");
        }
        var in = new ByteReader(bytes);
        FORMAT.expect(file, in.readInt(), in.readInt());
        return in.readBoolean() ? Optional.of(new DayKey(in.readRaw(KEY_BYTES))) : Optional.empty();
    }

    public static boolean isDestroyed(Path file) {
        try {
            return readFrom(file).isEmpty();
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * Overwrites a key where it lies, which reaches every hard link and leaves nothing in a free block. The file is smaller
     * than a sector, so a power cut leaves either the key or the note of its end.
     */
    static void destroy(Path file) throws IOException {
        try {
            // One that reads as destroyed may be so only in the cache, after a crash or a failed sync, so it is written
            // again.
            write(file, content(false, new byte[KEY_BYTES]), StandardOpenOption.WRITE);
        } catch (NoSuchFileException e) {
            // Its folder is half made, or is being deleted.
        }
    }

    public boolean isSameAs(DayKey other) {
        return key.equals(other.key);
    }

    /** The file's name is durable only once its folder is synced. */
    public void writeTo(Path file) throws IOException {
        write(file, content(true, key.getEncoded()), StandardOpenOption.WRITE, StandardOpenOption.CREATE);
    }

    private static byte[] read(Path file) throws IOException {
        try (InputStream in = DiskReads.open(file)) {
            return in.readNBytes(FILE_BYTES + 1);
        } catch (NoSuchFileException e) {
            throw new DamagedFileException(file, "it is missing");
        }
    }

    private static boolean isSound(byte[] bytes) {
        return bytes.length == FILE_BYTES && Crc.of(bytes, 0, CHECKSUM_AT) == LittleEndian.getInt(bytes, CHECKSUM_AT);
    }

    private static void write(Path file, byte[] content, OpenOption... options) throws IOException {
        try (FileChannel channel = FileChannel.open(file, options)) {
            FileChannels.writeFully(channel, ByteBuffer.wrap(content), 0);
            channel.force(false);
        }
    }

    private static byte[] content(boolean alive, byte[] key) {
        byte[] bytes = new ByteWriter()
                .writeInt(FORMAT.tagBits())
                .writeInt(FORMAT.version())
                .writeBoolean(alive)
                .writeRaw(key)
                .writeInt(0)
                .toByteArray();
        LittleEndian.putInt(bytes, CHECKSUM_AT, Crc.of(bytes, 0, CHECKSUM_AT));
        return bytes;
    }

    /**
     * Begins to encrypt or decrypt a text.
     *
     * @param nonce must encrypt only one text under this key
     * @param offset where in that text to begin: a multiple of 16
     */
    public Stream stream(long nonce, long offset) {
        byte[] counter = ByteBuffer.allocate(CIPHER_BLOCK_BYTES)
                .putLong(nonce)
                .putLong(offset / CIPHER_BLOCK_BYTES)
                .array();
        try {
            Cipher spare = spareCiphers.poll();
            Cipher cipher = spare != null ? spare : Cipher.getInstance("AES/CTR/NoPadding");
            cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
            return new Stream(cipher);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK has no AES in counter mode", e);
        }
    }
}
