package hushcount.server.read;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The keys of a {@link KeyList} that share their values of {@code group_by}, by their positions. */
final class Group {
    private static final int BYTES_WHEN_EMPTY = 72;
    private static final int BYTES_PER_LABEL = 48;

    private final List<String> labels;
    private int[] keys = new int[1];
    private int size;

    Group(List<String> labels) {
        this.labels = labels;
    }

    static long heapBytes(List<String> labels) {
        return BYTES_WHEN_EMPTY
                + labels.stream()
                        .mapToLong(label -> BYTES_PER_LABEL + (long) Character.BYTES * label.length())
                        .sum();
    }

    List<String> labels() {
        return labels;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(int key) {
        keys = size < keys.length ? keys : Arrays.copyOf(keys, 2 * size);
        keys[size++] = key;
    }

    IntStream keys() {
        return Arrays.stream(keys, 0, size);
    }
}
