package hushcount.server.counter.tally;

import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.MinuteStamp;
import hushcount.wire.ByteWriter;

/**
 * A minute's content is a sum, modulo 2⁶⁴, of secret weights: one for each event, by its key, and one for each key
 * that becomes listed. So it depends neither on the order of rows, nor on how they were summed, nor on ordinals.
 */
final class Digests {
    private static final long TAG_MIXER = 0xd6e8_feb8_6659_fd93L;

    private Digests() {}

    /** Of each of a key's events. */
    static long weight(int tag, long fingerprint) {
        return (fingerprint + tag * TAG_MIXER) | 1;
    }

    static long ofListing(long weight) {
        return Long.rotateLeft(weight, Integer.SIZE) | 1;
    }

    /** {@code previous} is 0 for a day's first minute. The seed is added in, so a day without seeds has the digests of stored format 1. */
    static MinuteStamp stamp(
            KeyHasher hasher, Identity identity, long previous, int minute, long history, long content, long seed) {
        ByteWriter link = new ByteWriter().writeInt(identity.shard()).writeLong(identity.fingerprint());
        link.writeLong(previous).writeInt(minute).writeLong(history).writeLong(content + seed);
        return new MinuteStamp(history, hasher.hash(link.array(), 0, link.size()), seed);
    }
}
