package hushcount.server.counter.file;

/**
 * What counters know a key by: 96 bits of a secret hash. With the unrelated bits that pick its shard that makes 103, which
 * two of 300 million keys share once in 10¹⁴ days.
 */
public record KeyId(int tag, long fingerprint) {
    /** In a file: the tag, then the fingerprint. */
    public static final int BYTES = Integer.BYTES + Long.BYTES;

    /** Receives keys in the order of their ordinals. */
    public interface Visitor {
        void key(int tag, long fingerprint);
    }

    /** The 31 bits that order an archive's keys. */
    public int rank() {
        return rank(tag);
    }

    static int rank(int tag) {
        return tag >>> 1;
    }

    /** The ordinal, among so many, that is read in place of an absent key of this rank. */
    public static int standIn(int rank, long ordinals) {
        return (int) ((rank * ordinals) >>> (Integer.SIZE - 1));
    }
}
