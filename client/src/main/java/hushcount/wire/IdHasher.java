package hushcount.wire;

/** A cluster's two SipHash keys, which turn a user and an event id into all that the servers learn of them. */
public record IdHasher(long listenerK0, long listenerK1, long eventK0, long eventK1) {
    /**
     * Puts the listener's routing hash in {@code out[0]} and 64 further bits in {@code out[1]}. A batch carries the low
     * 32 of those as the listener's tag.
     */
    public void hashUser(byte[] bytes, int offset, int length, long[] out) {
        SipHash.hash128(listenerK0, listenerK1, bytes, offset, length, out);
    }

    /** The user's hash goes into the key, so that equal ids of different users have unrelated fingerprints. */
    public long fingerprint(long[] userHash, byte[] eventId, int offset, int length) {
        return SipHash.hash64(eventK0 ^ userHash[0], eventK1 ^ userHash[1], eventId, offset, length);
    }

    @Override
    public String toString() {
        return "IdHasher[hidden]";
    }
}
