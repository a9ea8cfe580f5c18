package hushcount.privacy;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What each of a day's main keys costs. An event on a key of price p is charged p times its points, and the key gets 1/√p of the
 * noise. A price is given by its <i>step</i>, and is 2^(step / 4). Keys that are not in the table have step 0.
 *
 * <p>The table is public and frozen with the day's plan. It holds only 12 bits of each key's hash, so about one other key in 800
 * gets a price too. The guarantee holds for any table, provided that ledgers and counters use the same one. Immutable.
 */
public final class Prices {
    /** Of a day on which every key has the price 1. */
    public static final Prices NONE = new Prices(new long[0]);

    public static final int STEPS = 16;

    private static final double[] NOISE_FACTORS = IntStream.range(0, STEPS)
            .mapToDouble(step -> 1 / Math.sqrt(priceOf(step)))
            .toArray();

    private static final int FORMAT = 0x4843_5001;

    // An entry is 16 bits: a fingerprint above a step. A bucket is two words of four entries, and an empty entry is 0.
    private static final int STEP_BITS = 4;
    private static final int FINGERPRINT_MASK = 0xFFF0;
    private static final long EACH_ENTRY = 0x0001_0001_0001_0001L;
    private static final long EACH_FINGERPRINT = 0xFFF0_FFF0_FFF0_FFF0L;
    private static final long EACH_TOP_BIT = 0x8000_8000_8000_8000L;

    /** About one key in 50 then finds its bucket full, and keeps the price 1. */
    private static final int KEYS_PER_BUCKET = 5;

    private final long[] words;

    private Prices(long[] words) {
        this.words = words;
    }

    /** Fills a table that has room for so many keys. */
    public static final class Builder {
        private final Prices table;

        public Builder(int keys) {
            table = new Prices(new long[2 * Math.ceilDiv(keys, KEYS_PER_BUCKET)]);
        }

        /** Takes a main key. One that comes again keeps its first step. */
        public Builder add(byte[] key, int step) {
            return add(hash(key, 0, key.length), step);
        }

        public Builder add(long hash, int step) {
            Require.range("a price's step", step, 1, STEPS - 1);
            long[] words = table.words;
            int word = table.bucketOf(hash);
            word += isFull(words[word]) ? 1 : 0;
            if (!isFull(words[word]) && table.stepOf(hash) == 0) {
                words[word] = words[word] << Short.SIZE | (hash & FINGERPRINT_MASK) | step;
            }
            return this;
        }

        private static boolean isFull(long word) {
            return word >>> (Long.SIZE - Short.SIZE) != 0;
        }

        public Prices build() {
            return new Prices(table.words.clone());
        }
    }

    /** A key's noise, as a share of that of a key of price 1. */
    public static double noiseFactor(int step) {
        return NOISE_FACTORS[step];
    }

    public static double priceOf(int step) {
        return StrictMath.pow(2, step / 4.0);
    }

    public boolean isEmpty() {
        return words.length == 0;
    }

    public int stepOf(byte[] key) {
        return stepOf(key, 0, key.length);
    }

    /** For a key in {@link KeyCodec}'s encoding. Rollups and reserved keys have step 0. */
    public int stepOf(byte[] key, int offset, int length) {
        return isEmpty() || KeyCodec.keyIndex(key, offset) != 0 ? 0 : stepOf(hash(key, offset, length));
    }

    private int stepOf(long hash) {
        int bucket = bucketOf(hash);
        return Math.max(stepIn(words[bucket], hash), stepIn(words[bucket + 1], hash));
    }

    /** Compares a word's four fingerprints at once, since a ledger asks for every event and a branch would often be mispredicted. */
    private static int stepIn(long word, long hash) {
        long differences = ((word ^ ((hash & FINGERPRINT_MASK) * EACH_ENTRY)) & EACH_FINGERPRINT) >>> STEP_BITS;
        long matches = ((EACH_TOP_BIT - differences) & EACH_TOP_BIT) >>> (Short.SIZE - 1);
        // At most one entry that is not empty matches, so the sum of the matches' steps is that entry's.
        return (int) (((word & (matches * (STEPS - 1))) * EACH_ENTRY) >>> (Long.SIZE - Short.SIZE));
    }

    private int bucketOf(long hash) {
        return 2 * (int) (((hash >>> Integer.SIZE) * (words.length / 2)) >>> Integer.SIZE);
    }

    /**
     * The table ignores bits 16 to 31. The hash needs no secret: a key that is made to collide pays the price whose noise it gets.
     * Published days depend on it, so it must never change.
     */
    public static long hash(byte[] key, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(key, offset, length);
        long bits = (checksum.getValue() + 1) * 0x9E37_79B9_7F4A_7C15L;
        return (bits ^ bits >>> Integer.SIZE) * 0xD6E8_FEB8_6659_FD93L;
    }

    public byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + Long.BYTES * words.length);
        bytes.putInt(FORMAT).asLongBuffer().put(words);
        return bytes.array();
    }

    public static Prices fromBytes(byte[] stored) {
        ByteBuffer bytes = ByteBuffer.wrap(stored);
        Require.that(bytes.getInt() == FORMAT, "that is not a table of prices which this hushcount can read");
        long[] words = new long[bytes.remaining() / Long.BYTES];
        bytes.asLongBuffer().get(words);
        return new Prices(words);
    }
}
