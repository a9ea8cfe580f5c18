package hushcount.server.counter.tally;

import hushcount.privacy.Publisher;
import hushcount.server.config.Minutes;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The keys that have reached the floor and are not listed yet. Each has a bar: the least count that could list it in
 * the coming window of minutes. So a minute's end compares integers, and derives noise only for keys over their bar.
 * Windows end at different minutes for different keys, which spreads the cost of new bars evenly.
 */
final class Candidates {
    private static final int WINDOW_MINUTES = 64;

    private final KeyTable keys;
    private int[] ordinals = new int[0];
    private int[] bars = new int[0];
    private int size;

    /** The minute through which every bar holds. */
    private int renewedFor;

    Candidates(KeyTable keys, int openMinute) {
        this.keys = keys;
        this.renewedFor = openMinute;
    }

    void add(int ordinal, byte[] key, int offset, int length, Publisher publisher) {
        if (size == ordinals.length) {
            ordinals = Arrays.copyOf(ordinals, size + size / 2 + 16);
            bars = Arrays.copyOf(bars, ordinals.length);
        }
        ordinals[size] = ordinal;
        bars[size++] = bar(ordinal, key, offset, length, publisher);
    }

    /** Gives new bars to the keys whose window starts with this minute. No minute may be left out. */
    void renew(int minute, Plan plan) {
        if (minute == renewedFor) {
            return;
        }
        renewedFor = minute;
        for (int i = 0; i < size; i++) {
            if (minutesLeft(ordinals[i]) == WINDOW_MINUTES - 1) {
                byte[] key = keys.key(ordinals[i]);
                bars[i] = bar(ordinals[i], key, 0, key.length, plan.publisher());
            }
        }
    }

    /** Takes out the keys that become listed at the end of this minute. */
    void select(int minute, Plan plan, IntConsumer listed) {
        renew(minute, plan);
        for (int i = size - 1; i >= 0; i--) {
            int ordinal = ordinals[i];
            long count = keys.count(ordinal);
            if (count >= bars[i]) {
                byte[] key = keys.key(ordinal);
                if (plan.publisher().firstListed(key, 0, key.length, minute, minute, count) == minute) {
                    listed.accept(ordinal);
                    ordinals[i] = ordinals[--size];
                    bars[i] = bars[size];
                }
            }
        }
    }

    private int bar(int ordinal, byte[] key, int offset, int length, Publisher publisher) {
        int last = Math.min(Minutes.PER_DAY - 1, renewedFor + minutesLeft(ordinal));
        return Math.clamp(publisher.listingBar(key, offset, length, renewedFor, last), 0, Integer.MAX_VALUE);
    }

    /** How many more minutes the key's window has. */
    private int minutesLeft(int ordinal) {
        return (ordinal - renewedFor) & (WINDOW_MINUTES - 1);
    }
}
