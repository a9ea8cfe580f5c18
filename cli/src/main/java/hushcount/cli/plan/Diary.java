package hushcount.cli.plan;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One listener's day: for each event its minute and the key that is followed, as a number that stands for the key. */
public final class Diary {
    private int listener;
    private int size;
    private int[] minutes = new int[256];
    private int[] delays = new int[256];
    private long[] keys = new long[256];
    private int[] firstOnKey = new int[256];
    private int[] table = new int[1024];
    private @Nullable Diary byMainKey;

    /** Adds an event on a rollup's key. Its main key decides whether it gets that far. */
    void add(int minute, long key, long mainKey) {
        add(minute, key);
        if (byMainKey == null) {
            byMainKey = new Diary();
        }
        byMainKey.add(minute, mainKey);
    }

    public void add(int minute, long key) {
        if (size == keys.length) {
            minutes = Arrays.copyOf(minutes, 2 * size);
            delays = Arrays.copyOf(delays, 2 * size);
            keys = Arrays.copyOf(keys, 2 * size);
            firstOnKey = new int[2 * size];
            table = new int[8 * size];
        }
        minutes[size] = minute;
        delays[size] = 0;
        keys[size++] = key;
    }

    /** Says that the event added last happened so many minutes before the one in which it arrived. */
    void delayLast(int delayMinutes) {
        delays[size - 1] = delayMinutes;
    }

    /** The minute of the event's own time, which is negative before this day. */
    int ownMinute(int event) {
        return minutes[event] - delays[event];
    }

    public int size() {
        return size;
    }

    public int minute(int event) {
        return minutes[event];
    }

    public long key(int event) {
        return keys[event];
    }

    /** The listener's first event on the same key, which may be this one. */
    public int firstOnKey(int event) {
        return firstOnKey[event];
    }

    int firstOnMainKey(int event) {
        return byMainKey == null ? firstOnKey[event] : byMainKey.firstOnKey[event];
    }

    /** Stands for the fingerprint of the event's id. */
    long fingerprint(int event) {
        return mix((long) listener << 32 | event);
    }

    long listenerHash() {
        return mix(~(long) listener);
    }

    void load(Population.Reader reader, int number) {
        listener = number;
        size = 0;
        if (byMainKey != null) {
            byMainKey.size = 0;
        }
        reader.read(number, this);
    }

    /** Prepares {@link #firstOnKey}. */
    void findRepeats() {
        if (byMainKey != null) {
            byMainKey.findRepeats();
        }
        int mask = 4 * Integer.highestOneBit(size | 1) - 1;
        Arrays.fill(table, 0, mask + 1, -1);
        for (int event = 0; event < size; event++) {
            int slot = (int) mix(keys[event]) & mask;
            while (table[slot] >= 0 && keys[table[slot]] != keys[event]) {
                slot = (slot + 1) & mask;
            }
            if (table[slot] < 0) {
                table[slot] = event;
            }
            firstOnKey[event] = table[slot];
        }
    }

    static long mix(long value) {
        long bits = (value + 1) * 0x9E37_79B9_7F4A_7C15L;
        bits = (bits ^ bits >>> 32) * 0xD6E8_FEB8_6659_FD93L;
        return bits ^ bits >>> 32;
    }
}
