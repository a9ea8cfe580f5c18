package hushcount.server.counter.file;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;

/** An archive's keys: a table from 31 bits of a key's hash to the ordinal and bytes of each key that has them. */
public final class KeyDirectory implements KeyIndex {
    private final Section section;

    public KeyDirectory(Section section) {
        this.section = section;
    }

    @Override
    public int ordinalOf(byte[] key, long hash) {
        TableCursor table = new TableCursor(section.content());
        if (table.seek(id(hash))) {
            for (ByteReader keys = table.value(); keys.hasRemaining(); ) {
                int ordinal = keys.readVarint();
                if (Arrays.equals(key, keys.readBytes())) {
                    return ordinal;
                }
            }
        }
        return ABSENT;
    }

    /** The hashes of the keys, by ordinal. */
    public long[] hashes(KeyHasher hasher, int keyCount) {
        long[] hashes = new long[keyCount];
        for (TableCursor table = new TableCursor(section.content()); table.next(); ) {
            for (ByteReader keys = table.value(); keys.hasRemaining(); ) {
                int ordinal = keys.readVarint();
                hashes[ordinal] = hasher.hash(keys.readBytes());
                if (id(hashes[ordinal]) != table.id()) {
                    throw new DamageException("a key is filed under another key's hash");
                }
            }
        }
        return hashes;
    }

    /** Writes the directory of a log's keys, and numbers them in its order. */
    static void write(DayContents log, KeyHasher hasher, Renumbering numbers, Sink sink) {
        long[] byId = new long[log.commit().keyCount()];
        long[] places = new long[byId.length];
        log.forEachKey(hasher, (ordinal, hash, _, offset, length) -> {
            byId[ordinal] = (long) id(hash) << Integer.SIZE | ordinal;
            places[ordinal] = offset << Short.SIZE | length;
        });
        Arrays.sort(byId);
        TableWriter table = new TableWriter(sink);
        ByteWriter keys = new ByteWriter();
        for (int i = 0; i < byId.length; i++) {
            int ordinal = (int) byId[i];
            int length = (char) places[ordinal];
            numbers.set(ordinal, i);
            int at = keys.writeVarint(i).writeVarint(length).reserve(length);
            long offset = places[ordinal] >>> Short.SIZE;
            MemorySegment.copy(log.file(), ValueLayout.JAVA_BYTE, offset, keys.array(), at, length);
            if (i + 1 == byId.length || (byId[i + 1] ^ byId[i]) >>> Integer.SIZE != 0) {
                table.add((int) (byId[i] >>> Integer.SIZE), keys);
                keys.clear();
            }
        }
        table.finish();
    }

    /** The 31 bits that order an archive's keys. */
    public static int id(long hash) {
        return (int) hash >>> 1;
    }
}
