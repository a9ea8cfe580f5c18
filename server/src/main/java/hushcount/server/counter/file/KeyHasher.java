package hushcount.server.counter.file;

import hushcount.server.identity.Genesis.HashKey;
import hushcount.wire.SipHash;

/** The cluster's secret hashes of keys. */
public record KeyHasher(HashKey key) {
    /** Its high bits choose the shard. */
    public long hash(byte[] bytes, int offset, int length) {
        return SipHash.hash64(key.k0(), key.k1(), bytes, offset, length);
    }

    public long hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }

    public KeyId id(byte[] bytes) {
        long[] halves = new long[2];
        SipHash.hash128(key.k0(), key.k1(), bytes, 0, bytes.length, halves);
        return new KeyId((int) halves[1], halves[0]);
    }
}
