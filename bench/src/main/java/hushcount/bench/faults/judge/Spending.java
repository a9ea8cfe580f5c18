package hushcount.bench.faults.judge;

import hushcount.bench.faults.history.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One listener's events on one day, as the documented caps of the main key or of a rollup see them. What spaced repeats cost depends on the order of
 * arrival, which a client cannot know, so there is a least and a most. With squared repeats the two are the same.
 */
final class Spending {
    private static final double ROUNDING = 1e-6;

    /** A listener with fewer events has no short fingerprints, whatever tallies add. */
    private static final int ALWAYS_EXACT_EVENTS = 120;

    /** Nobody is thinned before asking for this many points, and for this part of the day's. */
    private static final int UNPACED_POINTS = 40;

    private static final int UNPACED_PART = 3;

    private final Rules rules;
    private final int kind;
    private final Map<Integer, List<Integer>> minutesByKey = new HashMap<>();
    private final Map<Integer, Integer> byHour = new HashMap<>();
    private double leastPoints;
    private double mostPoints;
    private int events;

    Spending(Rules rules, int kind) {
        this.rules = rules;
        this.kind = kind;
    }

    void add(int[] keys, int minute) {
        events++;
        leastPoints += leastPrice(keys[kind], minute);
        mostPoints += mostPrice(keys[kind]);
        minutesByKey.computeIfAbsent(keys[kind], _ -> new ArrayList<>()).add(minute);
        byHour.merge(minute / 60, 1, Integer::sum);
    }

    boolean mayHaveRoomFor(int[] keys, int minute) {
        return fits(leastPoints + leastPrice(keys[kind], minute), keys[kind], minute);
    }

    boolean surelyHasRoomFor(int[] keys, int minute) {
        return fits(mostPoints + mostPrice(keys[kind]), keys[kind], minute);
    }

    /** How many events there are, if short fingerprints may have judged some, and otherwise 0. */
    int fingerprintedEvents() {
        return mayHaveShortFingerprints() ? events : 0;
    }

    /** Whether pacing may have refused events that had room. Until its first refusal, what is asked for is spent. */
    boolean mayBeThinned() {
        return caps().paced() && mostPoints >= UNPACED_POINTS && UNPACED_PART * mostPoints >= caps().points();
    }

    boolean mayHaveShortFingerprints() {
        return caps().hasLargeCaps() && events > ALWAYS_EXACT_EVENTS;
    }

    /** Whether all the events that were added on a key fit, in whatever order the day's events came. */
    boolean surelyHolds(int key) {
        return !mayHaveShortFingerprints()
                && !mayBeThinned()
                && mostPoints <= caps().points()
                && minutesOf(key).size() <= caps().perKey();
    }

    private boolean fits(double points, int key, int minute) {
        return minutesOf(key).size() < caps().perKey()
                && points <= caps().points() + ROUNDING
                && byHour.getOrDefault(minute / 60, 0) < rules.perHour();
    }

    private double leastPrice(int key, int minute) {
        return 1
                + 2
                        * minutesOf(key).stream()
                                .mapToDouble(other -> rules.overlap(minute, other))
                                .sum();
    }

    private double mostPrice(int key) {
        return 1 + 2 * minutesOf(key).size();
    }

    private Rules.Kind caps() {
        return rules.kinds().get(kind);
    }

    private List<Integer> minutesOf(int key) {
        return minutesByKey.getOrDefault(key, List.of());
    }
}
