package hushcount.server.ledger.slot;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.wire.LittleEndian;
import java.util.List;

/**
 * Makes the key hashes that {@link SlotJudge} and {@link EffectReader#isOfKey} take. Immutable.
 *
 * <p>Any evenly spread hash gives right verdicts. This one also lets rollups share memory. It is the sum of one hash for
 * each field, and a slot takes fingerprints from the difference to the listener's first key. So a field that never changes
 * for a listener drops out. One who stays in one region, for example, has the same fingerprints under {@code track} as
 * under {@code track, region}, and the slot stores the two equal lists once.
 *
 * <p>It need not be cryptographic, since a collision can only raise its own listener's charges.
 */
public final class FieldHasher {
    /** By key index, and then by field. A field has the same seed in every key. */
    private final long[][] seeds;

    /** All copies of a shard must use the same salt all day. */
    public FieldHasher(Parameters day, long salt) {
        List<String> fields = day.keys().stream()
                .flatMap(key -> key.fields().stream())
                .distinct()
                .toList();
        seeds = day.keys().stream()
                .map(key -> key.fields().stream()
                        .mapToLong(field -> Hashing.mix(salt, fields.indexOf(field)))
                        .toArray())
                .toArray(long[][]::new);
    }

    /**
     * The hash of a valid key in {@link KeyCodec}'s encoding.
     *
     * @param wholeHash any keyed hash of the whole key, which serves as it is on a day without rollups
     */
    public long hash(byte[] key, int offset, long wholeHash) {
        if (seeds.length == 1) {
            return wholeHash;
        }
        long sum = 0;
        int from = offset + 1;
        for (long seed : seeds[KeyCodec.keyIndex(key, offset)]) {
            int to = KeyCodec.fieldOffset(key, from - 1, 1);
            sum += hashField(seed, key, from, to);
            from = to;
        }
        return sum;
    }

    /** The bytes begin with the value's length. */
    private static long hashField(long seed, byte[] key, int from, int to) {
        int last = to - from - Long.BYTES;
        if (last < 0 || last > 3 * Long.BYTES) {
            return hashByWords(seed, key, from, to);
        }
        // Four words that may overlap cover the usual field, with no branch on its length.
        long other = seed * seed + seed + 1;
        return Hashing.mix(
                folded(
                        LittleEndian.getLong(key, from) ^ seed,
                        LittleEndian.getLong(key, from + Math.min(Long.BYTES, last)) ^ other),
                folded(
                        LittleEndian.getLong(key, from + Math.min(2 * Long.BYTES, last)) ^ seed,
                        LittleEndian.getLong(key, from + last) ^ other));
    }

    /** The two halves of a 128-bit product, joined. */
    private static long folded(long first, long second) {
        return (first * second) ^ Math.multiplyHigh(first, second);
    }

    private static long hashByWords(long seed, byte[] key, int from, int to) {
        long hash = seed;
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            hash = Hashing.mix(hash, LittleEndian.getLong(key, at));
        }
        return Hashing.mix(hash, bigEndian(key, at, to));
    }

    /** Of fewer than eight bytes. Where it can, it reads the word that ends with them, since a loop's end is hard to predict. */
    private static long bigEndian(byte[] key, int from, int to) {
        if (to >= Long.BYTES) {
            return Long.reverseBytes(LittleEndian.getLong(key, to - Long.BYTES))
                    & ((1L << ((to - from) * Byte.SIZE)) - 1);
        }
        long value = 0;
        for (int at = from; at < to; at++) {
            value = value << Byte.SIZE | Byte.toUnsignedLong(key[at]);
        }
        return value;
    }
}
