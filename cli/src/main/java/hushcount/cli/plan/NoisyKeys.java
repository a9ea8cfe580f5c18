package hushcount.cli.plan;

import hushcount.cli.plan.KeyPool.Kept;
import hushcount.cli.plan.NoisySums.Part;
import hushcount.cli.plan.NoisySums.Sum;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A sample's counted and lost events by key, as one noisy sum. Keys are hashed into a fixed number of slots, so it does not show
 * which ones were played.
 */
final class NoisyKeys {
    private static final int SLOTS = 1 << 18;

    /** Events stand out of the noise from so many of its standard deviations, and then show their share to within a tenth. */
    private static final double VISIBLE = 10;

    private record Events(double counted, double lost) {
        static Events in(Sum sum, int slot) {
            return new Events(sum.cells()[2 * slot], sum.cells()[2 * slot + 1]);
        }

        Events plus(Events other) {
            return new Events(counted + other.counted, lost + other.lost);
        }

        double raw() {
            return counted + lost;
        }

        /** If each of its two figures has that much noise. */
        Kept kept(double noise) {
            double share = Math.clamp(counted / raw(), 0, 1);
            return new Kept(share, noise * Math.hypot(share, 1 - share) / raw());
        }
    }

    private final Sum sum;
    private final List<Events> large;

    NoisyKeys(NoisySums sums, List<JudgedDay> days) {
        Sum bySlot = sums.of(days, 2 * SLOTS, NoisyKeys::partOf);
        sum = bySlot;
        large = IntStream.range(0, SLOTS)
                .filter(slot -> isVisible(bySlot, slot))
                .mapToObj(slot -> Events.in(bySlot, slot))
                .sorted(Comparator.comparingDouble(Events::raw))
                .toList();
    }

    boolean isSmall(long key) {
        return !isVisible(sum, slotOf(key));
    }

    /** The largest key's events or, if the noise hides all keys, about the most that one can have. */
    double largest() {
        return large.isEmpty() ? VISIBLE * sum.stddev() : large.getLast().raw();
    }

    /** Of the large keys that are nearest to so many events. Empty for the size of a small one. */
    Optional<Kept> shareAround(double events) {
        return large.stream()
                .min(Comparator.comparingDouble(key -> stepsBetween(key.raw(), events)))
                .filter(_ -> events >= VISIBLE * sum.stddev())
                .map(this::shareOfKeysLike);
    }

    /** From their counted and lost events together. If the noise hides even those, the smallest large keys stand in. */
    Kept shareOfSmallKeys(Sum pooled) {
        if (isVisible(pooled, 0)) {
            return Events.in(pooled, 0).kept(pooled.stddev());
        }
        return shareOfKeysLike(large.stream().findFirst().orElseThrow(NoisySums::tooFewListeners));
    }

    double eventsOfSmallKeys(Sum pooled) {
        return Math.max(Events.in(pooled, 0).raw(), VISIBLE * pooled.stddev());
    }

    /** Its standard deviation has the noise, and as much as those keys differ beyond their noise. */
    private Kept shareOfKeysLike(Events centre) {
        List<Events> pool = large.stream()
                .filter(key -> stepsBetween(key.raw(), centre.raw()) <= 0.5)
                .toList();
        Kept mean = pool.stream().reduce(Events::plus).orElseThrow().kept(sum.stddev() * Math.sqrt(pool.size()));
        double between = pool.stream()
                .map(key -> key.kept(sum.stddev()))
                .mapToDouble(key -> Math.pow(key.share() - mean.share(), 2) - Math.pow(key.stddev(), 2))
                .average()
                .orElseThrow();
        return new Kept(mean.share(), Math.hypot(mean.stddev(), Math.sqrt(Math.max(0, between))));
    }

    private static double stepsBetween(double size, double other) {
        return Math.abs(Math.log(size / other)) / Math.log(KeptTables.SIZE_STEP);
    }

    private static boolean isVisible(Sum sum, int slot) {
        return Events.in(sum, slot).raw() >= VISIBLE * sum.stddev();
    }

    /** Two of her keys may share a slot, and must be added up before the part's length is taken. */
    private static Part partOf(JudgedDay day) {
        Map<Integer, Integer> amounts = new HashMap<>();
        for (int at = 0; at < day.keys().length; at++) {
            int slot = slotOf(day.keys()[at]);
            amounts.merge(2 * slot, day.counted()[at], Integer::sum);
            amounts.merge(2 * slot + 1, day.raw()[at] - day.counted()[at], Integer::sum);
        }
        return new Part(
                amounts.keySet().stream().mapToInt(Integer::intValue).toArray(),
                amounts.values().stream().mapToDouble(Integer::doubleValue).toArray());
    }

    private static int slotOf(long key) {
        return Math.floorMod(Diary.mix(key), SLOTS);
    }
}
