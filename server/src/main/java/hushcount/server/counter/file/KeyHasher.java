package hushcount.server.counter.file;

import hushcount.server.config.Genesis.HashKey;
import hushcount.wire.SipHash;

/** The cluster's secret hash of keys. Its high bits choose the shard, so tables within a shard use the low ones. */
public record KeyHasher(HashKey key) {
    public long hash(byte[] bytes, int offset, int length) {
        return SipHash.hash64(key.k0(), key.k1(), bytes, offset, length);
    }

    /** A second hash, unrelated to the first. */
    public long fingerprint(byte[] bytes, int offset, int length) {
        return SipHash.hash64(key.k0(), ~key.k1(), bytes, offset, length);
    }

    public long hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }
}
