package hushcount.server.view;

import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A digest for each counter shard, in 8 bytes each. Every node holds a list for every retained day, and boxed they would take three times the heap. */
public final class Digests extends AbstractList<Long> implements RandomAccess {
    private final long[] values;

    private Digests(long[] values) {
        this.values = values;
    }

    public static Digests copyOf(List<Long> digests) {
        return digests instanceof Digests same
                ? same
                : new Digests(digests.stream().mapToLong(Long::longValue).toArray());
    }

    public static Digests fromBytes(byte[] bytes) {
        long[] values = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().get(values);
        return new Digests(values);
    }

    public byte[] toBytes() {
        byte[] bytes = new byte[values.length * Long.BYTES];
        ByteBuffer.wrap(bytes).asLongBuffer().put(values);
        return bytes;
    }

    @Override
    public Long get(int shard) {
        return values[shard];
    }

    @Override
    public int size() {
        return values.length;
    }
}
