package hushcount.server.counter.file;

import hushcount.server.store.MappedFiles;
import hushcount.wire.ByteWriter;
import hushcount.wire.Crc;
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
    private static final int STEP_BYTES = KeyId.BYTES << 12;

    /** A disk reads about this much in the time of one seek. */
    private static final int BYTES_PER_SEEK = 1 << 15;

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
        return new Section(kind, first, last, bytes, Crc.of(content.array(), 0, content.size()));
    }

    /** The same section, at the start of that memory. */
    public Section copiedTo(MemorySegment memory) {
        return new Section(
                kind, first, last, memory.asSlice(0, content.byteSize()).copyFrom(content), checksum);
    }

    /** The whole content, verified. */
    public byte[] bytes() {
        readAhead(0, content.byteSize());
        byte[] bytes = content.toArray(ValueLayout.JAVA_BYTE);
        expect(Crc.of(bytes, 0, bytes.length));
        return bytes;
    }

    public void verify() {
        copyTo((bytes, length) -> {});
    }

    /** Throws, after the last byte, if the content is damaged. */
    void copyTo(Sink sink) {
        CRC32C crc = new CRC32C();
        readAhead(0, STEP_BYTES);
        byte[] step = new byte[(int) Math.min(STEP_BYTES, content.byteSize())];
        for (long at = 0; at < content.byteSize(); at += step.length) {
            int length = (int) Math.min(step.length, content.byteSize() - at);
            readAhead(at + step.length, step.length);
            MemorySegment.copy(content, ValueLayout.JAVA_BYTE, at, step, 0, length);
            crc.update(step, 0, length);
            sink.write(step, length);
        }
        expect((int) crc.getValue());
    }

    /** Has all of the content read from the disk at once, if that is quicker than so many reads of a page. */
    public void expectSeeks(int seeks) {
        if (content.byteSize() > STEP_BYTES && content.byteSize() / BYTES_PER_SEEK < seeks) {
            readAhead(0, content.byteSize());
        }
    }

    /** A mapped file is read a page at a time, as look-ups need it. This has more of it read at once. */
    void readAhead(long from, long bytes) {
        long end = content.isMapped() ? Math.min(from + bytes, content.byteSize()) : 0;
        // The system may ignore what lies beyond the first 128 KiB of a request.
        for (long at = from; at < end; at += STEP_BYTES) {
            MappedFiles.readSoon(content.asSlice(at, Math.min(STEP_BYTES, end - at)));
        }
    }

    private void expect(int found) {
        if (found != checksum) {
            throw new DamageException("the " + kind + " section of minutes " + first + " to " + last + " is damaged");
        }
    }
}
