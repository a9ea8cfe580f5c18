package hushcount.server.counter.file;

import hushcount.server.store.HugePages;
import hushcount.wire.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.zip.CRC32C;

/**
 * An immutable piece of a day, in memory or mapped from its file.
 *
 * @param first the first minute that it speaks of
 * @param last the last such minute
 */
public record Section(Kind kind, int first, int last, MemorySegment content, int checksum) {
    /** A whole number of key ids. */
    static final int STEP_BYTES = KeyId.BYTES << 14;

    /** A kind is stored as its position here. */
    public enum Kind {
        /** In a log: {@link KeyId}s in the order of their ordinals. */
        KEYS,
        /** In an archive: see {@link KeyDirectory}. */
        KEY_DIRECTORY,
        /** See {@link Run}. */
        RUN,
        /** See {@link Listings}. */
        LISTINGS,
        /** In a log: the keys that reached the floor and were not listed at once, laid out as {@link Listings}. */
        CANDIDATES,
        /** See {@link Commit}. */
        COMMIT
    }

    /** Keeps the writer's array. */
    public static Section of(Kind kind, int first, int last, ByteWriter content) {
        MemorySegment bytes = MemorySegment.ofArray(content.array()).asSlice(0, content.size());
        return new Section(kind, first, last, bytes, checksum(content.array(), 0, content.size()));
    }

    /** The whole content, verified. */
    public byte[] bytes() {
        readAhead(0, content.byteSize());
        byte[] bytes = content.toArray(ValueLayout.JAVA_BYTE);
        expect(checksum(bytes, 0, bytes.length));
        return bytes;
    }

    public void verify() {
        copyTo((bytes, length) -> {});
    }

    /** Throws, after the last byte, if the content is damaged. */
    void copyTo(Sink sink) {
        CRC32C crc = new CRC32C();
        byte[] step = new byte[(int) Math.min(STEP_BYTES, content.byteSize())];
        for (long at = 0; at < content.byteSize(); at += step.length) {
            int length = (int) Math.min(step.length, content.byteSize() - at);
            readAhead(at, length);
            MemorySegment.copy(content, ValueLayout.JAVA_BYTE, at, step, 0, length);
            crc.update(step, 0, length);
            sink.write(step, length);
        }
        expect((int) crc.getValue());
    }

    /** A mapped file is read a page at a time, as look-ups need it. This has more of it read at once. */
    void readAhead(long from, long bytes) {
        if (content.isMapped() && from < content.byteSize()) {
            HugePages.readSoon(content.asSlice(from, Math.min(bytes, content.byteSize() - from)));
        }
    }

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    private void expect(int found) {
        if (found != checksum) {
            throw new DamageException("the " + kind + " section of minutes " + first + " to " + last + " is damaged");
        }
    }
}
