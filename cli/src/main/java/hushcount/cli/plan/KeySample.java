package hushcount.cli.plan;

import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The keys that a simulation follows: every key with at least {@code heavy} events, and one in 64 of the others, which
 * then stands for 64. So a day of a hundred million keys fits in memory, and sums over keys stay unbiased.
 */
final class KeySample {
    static final int ID_BITS = 23;
    private static final int LIGHT_WEIGHT = 64;
    private static final int MAX_PROBES = 4096;

    private final int heavy;
    /** Events by a hash of the key. Collisions only make some light keys pass for heavy ones. */
    private final AtomicIntegerArray sketch;
    /** Open addressing; a key's id is its slot, which holds the key's complement, or 0. */
    private final AtomicLongArray slots;

    KeySample(Population population, int heavy) {
        this.heavy = heavy;
        sketch = new AtomicIntegerArray(
                Integer.highestOneBit(Math.clamp(population.approximateEvents() / 4, 1 << 20, 1 << 27)));
        slots = new AtomicLongArray(1 << ID_BITS);
        record Reading(Population.Reader reader, Diary diary) {}
        Workers.run(
                population.listeners(), 256, () -> new Reading(population.reader(), new Diary()), (state, listener) -> {
                    state.diary.load(state.reader, listener);
                    for (int event = 0; event < state.diary.size(); event++) {
                        int cell = cell(state.diary.key(event));
                        if (sketch.getPlain(cell) < heavy) {
                            sketch.incrementAndGet(cell);
                        }
                    }
                });
    }

    /** The key's id, or -1 if it is not followed. Keys must not be negative. */
    int idOf(long key) {
        long hash = Diary.mix(~key);
        if (weight(key) > 1 && (hash >>> 32) % LIGHT_WEIGHT != 0) {
            return -1;
        }
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int slot = ((int) hash + probe) & (slots.length() - 1);
            long found = slots.get(slot);
            if (found == 0) {
                found = slots.compareAndExchange(slot, 0, ~key);
            }
            if (found == 0 || found == ~key) {
                return slot;
            }
        }
        throw new IllegalArgumentException("the day has too many keys to follow; use a sample of its listeners");
    }

    long key(int id) {
        return ~slots.get(id);
    }

    /** How many keys this one stands for. */
    int weight(long key) {
        return sketch.getPlain(cell(key)) >= heavy ? 1 : LIGHT_WEIGHT;
    }

    private int cell(long key) {
        return (int) Diary.mix(key) & (sketch.length() - 1);
    }
}
