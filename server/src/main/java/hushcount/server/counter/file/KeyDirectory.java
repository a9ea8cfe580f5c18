package hushcount.server.counter.file;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Arrays;

/**
 * An archive's keys: a table from a {@link KeyId#rank} to the keys that have it. Each is its ordinal above the last bit
 * of its tag (varint), then its fingerprint. Ordinals rise through the table.
 */
public final class KeyDirectory implements KeyIndex {
    /** A log's keys are sorted this many at a time, so that a shard of any size fits in the heap. */
    private static final int KEYS_PER_PASS = 1 << 20;

    private final Section section;

    public KeyDirectory(Section section) {
        this.section = section;
    }

    @Override
    public int ordinalOf(KeyId key) {
        TableCursor table = new TableCursor(section);
        if (table.seek(key.rank())) {
            for (ByteReader keys = table.value(); keys.hasRemaining(); ) {
                long head = keys.readVarlong();
                if (keys.readLong() == key.fingerprint() && (head & 1) == (key.tag() & 1)) {
                    return (int) (head >>> 1);
                }
            }
        }
        return ABSENT;
    }

    void forEachKey(KeyId.Visitor visitor) {
        int ordinal = 0;
        for (TableCursor table = new TableCursor(section); table.next(); ) {
            for (ByteReader keys = table.value(); keys.hasRemaining(); ) {
                long head = keys.readVarlong();
                if (head >>> 1 != ordinal++) {
                    throw new DamageException("an archive's keys are out of order");
                }
                visitor.key(table.id() << 1 | ((int) head & 1), keys.readLong());
            }
        }
    }

    /** Writes the directory of a log's keys, and numbers them in its order. */
    static void write(DayContents log, Renumbering numbers, Sink sink) {
        int keyCount = log.commit().keyCount();
        int passes = keyCount / KEYS_PER_PASS + 1;
        Part part = new Part(keyCount / passes * 9 / 8 + 64, passes);
        TableWriter table = new TableWriter(sink);
        for (int pass = 0; pass < passes; pass++) {
            part.gather(log, pass);
            part.write(numbers, table);
        }
        table.finish();
    }

    /** The keys in one range of ranks. Ranks are spread evenly, so counting them into bins all but sorts them. */
    private static final class Part implements KeyId.Visitor {
        private final int passes;
        private final int bins;
        private final ByteWriter value = new ByteWriter();

        /** For each key its tag above its old ordinal, then its fingerprint. */
        private long[] keys;

        private long[] sorted = {};
        private int size;
        private int pass;
        private int oldOrdinal;
        private int ordinal;

        Part(int room, int passes) {
            this.passes = passes;
            this.bins = room;
            this.keys = new long[2 * room];
        }

        void gather(DayContents log, int number) {
            pass = number;
            size = 0;
            oldOrdinal = 0;
            log.forEachKey(this);
        }

        @Override
        public void key(int tag, long fingerprint) {
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
            }
            keys[size] = (long) tag << Integer.SIZE | oldOrdinal++;
            keys[size + 1] = fingerprint;
            size += ((long) KeyId.rank(tag) * passes) >>> (Integer.SIZE - 1) == pass ? 2 : 0;
        }

        void write(Renumbering numbers, TableWriter table) {
            sort();
            for (int i = 0; i < size; i += 2) {
                numbers.set((int) sorted[i], ordinal + i / 2);
            }
            for (int i = 0; i < size; i += 2) {
                value.writeVarint((long) ordinal++ << 1 | (sorted[i] >>> Integer.SIZE & 1));
                value.writeLong(sorted[i + 1]);
                if (i + 2 == size || rank(sorted[i + 2]) != rank(sorted[i])) {
                    table.add(rank(sorted[i]), value.array(), 0, value.size());
                    value.clear();
                }
            }
        }

        private void sort() {
            int[] starts = new int[bins + 1];
            for (int i = 0; i < size; i += 2) {
                starts[bin(keys[i]) + 1] += 2;
            }
            for (int bin = 0; bin < bins; bin++) {
                starts[bin + 1] += starts[bin];
            }
            sorted = sorted.length < size ? new long[keys.length] : sorted;
            for (int i = 0; i < size; i += 2) {
                int at = starts[bin(keys[i])] += 2;
                sorted[at - 2] = keys[i];
                sorted[at - 1] = keys[i + 1];
            }
            for (int i = 2; i < size; i += 2) {
                long head = sorted[i];
                long fingerprint = sorted[i + 1];
                int at = i;
                for (; at > 0 && rank(sorted[at - 2]) > rank(head); at -= 2) {
                    sorted[at] = sorted[at - 2];
                    sorted[at + 1] = sorted[at - 1];
                }
                sorted[at] = head;
                sorted[at + 1] = fingerprint;
            }
        }

        private int bin(long head) {
            return (int) (((((long) rank(head) * passes) & Integer.MAX_VALUE) * bins) >>> (Integer.SIZE - 1));
        }

        private static int rank(long head) {
            return KeyId.rank((int) (head >>> Integer.SIZE));
        }
    }
}
