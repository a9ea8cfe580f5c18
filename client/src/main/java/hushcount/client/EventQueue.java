package hushcount.client;

import java.util.Arrays;

/** A queue of events, each named by its submission and its index there. */
final class EventQueue {
    private Submission[] owners;
    private int[] indexes;
    private int size;

    EventQueue(int capacity) {
        owners = new Submission[capacity];
        indexes = new int[capacity];
    }

    int size() {
        return size;
    }

    Submission owner(int position) {
        return owners[position];
    }

    int index(int position) {
        return indexes[position];
    }

    void add(Submission owner, int index) {
        if (size == owners.length) {
            owners = Arrays.copyOf(owners, Math.max(8, size * 2));
            indexes = Arrays.copyOf(indexes, owners.length);
        }
        owners[size] = owner;
        indexes[size++] = index;
    }

    /** Appends the other queue's events, except those of submissions that were given up. */
    EventQueue addLive(EventQueue other) {
        for (int position = 0; position < other.size; position++) {
            if (!other.owners[position].isDone()) {
                add(other.owners[position], other.indexes[position]);
            }
        }
        return this;
    }

    void removeFirst(int count) {
        size -= count;
        System.arraycopy(owners, count, owners, 0, size);
        System.arraycopy(indexes, count, indexes, 0, size);
        Arrays.fill(owners, size, size + count, null);
    }
}
