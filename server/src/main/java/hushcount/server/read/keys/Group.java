package hushcount.server.read.keys;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The keys of a {@link KeyList} that share their values of {@code group_by}, by their positions. */
public final class Group {
    /** The object, and the headers and padding of its arrays. */
    private static final int BYTES_WHEN_EMPTY = 72;

    private final byte[] packedLabels;
    private int[] keys = new int[1];
    private int size;

    Group(byte[] packedLabels) {
        this.packedLabels = packedLabels;
    }

    /** As strings, the labels of the most groups would outgrow the least heap. */
    static byte[] pack(List<String> labels) {
        ByteWriter packed = new ByteWriter();
        labels.forEach(packed::writeString);
        return packed.toByteArray();
    }

    long heapBytes() {
        return (long) BYTES_WHEN_EMPTY + packedLabels.length;
    }

    public List<String> labels() {
        List<String> labels = new ArrayList<>();
        for (ByteReader packed = new ByteReader(packedLabels); packed.hasRemaining(); ) {
            labels.add(packed.readString());
        }
        return labels;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(int key) {
        keys = size < keys.length ? keys : Arrays.copyOf(keys, 2 * size);
        keys[size++] = key;
    }

    public IntStream keys() {
        return Arrays.stream(keys, 0, size);
    }
}
