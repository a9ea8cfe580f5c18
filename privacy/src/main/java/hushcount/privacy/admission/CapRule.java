package hushcount.privacy.admission;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Publishing;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Repeats;
import hushcount.privacy.Require;
import hushcount.privacy.Rise;
import hushcount.privacy.TallyRule;
import hushcount.privacy.Timetable;
import hushcount.privacy.Tree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a listener's next event fits the caps of the main key or of one rollup. Immutable, and it allocates nothing.
 *
 * <p>The caller keeps one {@code long} for each listener and day, and 16 bits for each (listener, day, key); both start
 * at 0. {@code keyStates[i]} is the state, 0 to 65,535, of the event's key with index i. If {@link #fit} says that the
 * event fits, the caller stores {@link #charge}'s answer and, after that, each key's {@link #nextKeyState}. Minutes are
 * counted minutes of the day and may come in any order. Letting two keys share a state only tightens the caps.
 *
 * <p>After a {@link Rise} the state still counts in the day's first points, and an event's charge is divided by the factor of its
 * minute.
 *
 * <p>Under the first cap rule, the main key's covers the rollups too, and weights each key's cost by its share.
 */
public final class CapRule {
    /** That an event fits, or the cap that refuses it. */
    public enum Fit {
        FITS,
        PER_KEY,
        POINTS,
        PER_HOUR
    }

    // A listener's state, low bits first: thousandths of points spent, events in the latest hour, events in the hour
    // before it, the latest hour, events tallied, and whether she is among the refused listeners. Two hours are kept
    // because an early event counts in a minute
    // still to come. Self-set caps have none by the hour, and keep the state of their pacing in those bits.
    private static final long SPENT_MASK = (1L << 30) - 1;
    private static final int LATEST_SHIFT = 30;
    private static final int PREVIOUS_SHIFT = 41;
    private static final int HOUR_SHIFT = 52;
    private static final int TALLIED_SHIFT = 57;
    private static final long NOTED = Long.MIN_VALUE;
    private static final long HOURS_MASK = ((1L << TALLIED_SHIFT) - 1) & ~SPENT_MASK;

    // With spaced repeats a key's state is its count above its latest minute; otherwise it is just the count.
    private static final int MINUTE_BITS = 11;
    private static final int MINUTE_MASK = (1 << MINUTE_BITS) - 1;

    // With exact charges, the count lies below two fields that hold for one event: the thousandths by which its
    // overlaps
    // with the earlier plays fall short of 1 each, and the step of the key's price. A bare count is thus charged n².
    private static final int DISCOUNT_SHIFT = 7;
    private static final int PRICE_SHIFT = 24;
    private static final int DISCOUNT_MASK = (1 << PRICE_SHIFT) - (1 << DISCOUNT_SHIFT);

    private final long budget;
    private final double ofDemand;
    /** That of the last period, which is the largest. */
    private final int perKey;

    private final int perHour;
    private final boolean spaced;
    private final boolean exact;
    private final boolean selfSet;
    private final int firstKey;
    /** The weight of each key that the rule covers, from the first on. */
    private final int[] shares;

    private final Charges charges;
    private final Period lastPeriod;

    /** The caps from one {@link Rise} to the next. */
    private record Period(
            int firstMinute,
            int factor,
            int perKey,
            boolean paced,
            @Nullable Period before) {
        long discounted(long cost) {
            return factor == 1 ? cost : Math.ceilDiv(cost, factor);
        }
    }

    /** The main key's rule. */
    public CapRule(Calibration calibration) {
        this(calibration, 0);
    }

    CapRule(Calibration calibration, int keyIndex) {
        this(calibration, keyIndex, 1, 1);
    }

    /**
     * For some of the events on a day with {@link PreferredKeys}.
     *
     * @param ofPoints the share of the points that they can reach
     * @param ofDemand the share of the demand that they are paced for
     */
    CapRule(Calibration calibration, int keyIndex, double ofPoints, double ofDemand) {
        this.ofDemand = ofDemand;
        Parameters parameters = calibration.parameters();
        Caps caps = parameters.capsOf(keyIndex);
        firstKey = keyIndex;
        budget = (long) (ofPoints * caps.points() * KeySpec.UNITS);
        Period period = new Period(0, 1, caps.perKey(), caps.paced(), null);
        for (Rise rise : calibration.rises()) {
            Caps risen = calibration.capsAt(keyIndex, rise.minute());
            int factor = Rise.factorAt(calibration.risesOf(keyIndex), rise.minute());
            period = new Period(rise.minute(), factor, risen.perKey(), risen.paced(), period);
        }
        lastPeriod = period;
        perKey = period.perKey;
        perHour = caps.perHour();
        spaced = caps.repeats() == Repeats.SPACED;
        exact = caps.repeats() == Repeats.EXACT && parameters.versions().rollupsHaveOwnCaps();
        selfSet = caps.selfSet();
        shares = parameters.versions().rollupsHaveOwnCaps()
                ? new int[] {KeySpec.UNITS}
                : parameters.keys().stream().mapToInt(KeySpec::shareUnits).toArray();
        Publishing publishing = calibration.publishing(keyIndex);
        charges = switch (publishing) {
            case MINUTELY -> new Charges(calibration.levelShares());
            case HOURLY ->
                new Charges(
                        Timetable.of(publishing).shares(),
                        Timetable.of(publishing).step());
            // One leaf gives n², which is enough under any tree, wherever it starts.
            case DAILY, WATCHED -> new Charges(List.of(1.0), Tree.LEAVES);
        };
    }

    private Period periodAt(int minute) {
        Period period = lastPeriod;
        while (minute < period.firstMinute && period.before != null) {
            period = period.before;
        }
        return period;
    }

    public Fit fit(long listener, int[] keyStates, int minute) {
        // Here and below the first key stands apart. Most rules have no other, and setting up a loop costs more than
        // the rule.
        int mostPlays = plays(keyStates[firstKey]);
        for (int key = 1; key < shares.length; key++) {
            mostPlays = Math.max(mostPlays, plays(keyStates[firstKey + key]));
        }
        Period period = periodAt(minute);
        if (mostPlays >= period.perKey) {
            return Fit.PER_KEY;
        }
        if ((listener & SPENT_MASK) + period.discounted(cost(keyStates, minute)) > budget) {
            return Fit.POINTS;
        }
        return perHour > 0 && eventsInHour(listener, minute / 60) >= perHour ? Fit.PER_HOUR : Fit.FITS;
    }

    /** {@link #fit}, after which {@link Pacing} may still refuse the event for want of points. */
    Fit pacedFit(long listener, int[] keyStates, int minute, long fingerprint) {
        Fit fit = fit(listener, keyStates, minute);
        return selfSet && fit == Fit.FITS && !Pacing.keeps(chance(listener, minute), fingerprint, firstKey)
                ? Fit.POINTS
                : fit;
    }

    boolean affords(long spentUnits) {
        return spentUnits <= budget;
    }

    /** That {@link Pacing} keeps an event which fits. */
    double chance(long listener, int minute) {
        Period period = periodAt(minute);
        return period.paced
                ? Pacing.chance(
                        pacing(listener), ofDemand, spent(listener) * period.factor, budget * period.factor, minute)
                : 1;
    }

    /** The listener's state after so many events like this one have asked for their points, whether they get them or not. */
    long ask(long listener, int[] keyStates, int minute, double events) {
        if (!selfSet || plays(keyStates[firstKey]) >= periodAt(minute).perKey) {
            return listener;
        }
        return asked(listener, (long) (events * cost(keyStates, minute)), minute);
    }

    private static long asked(long listener, long cost, int minute) {
        return (listener & ~HOURS_MASK) | (long) Pacing.ask(pacing(listener), cost, minute) << LATEST_SHIFT;
    }

    /** Whether the listener has played the rule's first key as often as the cap on one key allows. */
    boolean isFilled(int[] keyStates) {
        return plays(keyStates[firstKey]) >= perKey;
    }

    /** How many levels of {@link Activity} the listener has reached; none under fixed caps. */
    int activityLevels(long listener) {
        return selfSet ? Activity.levelsOf(Pacing.demand(pacing(listener))) : 0;
    }

    private static int pacing(long listener) {
        return (int) ((listener & HOURS_MASK) >>> LATEST_SHIFT);
    }

    /** The listener's state after an event that fits, given the key states from before it. */
    public long charge(long listener, int[] keyStates, int minute) {
        long charged = listener + periodAt(minute).discounted(cost(keyStates, minute));
        return perHour > 0 ? countInHour(charged, minute / 60) : charged;
    }

    /**
     * The listener's state after a key's first play has asked and been charged, or 0 unless that play plainly fits. The
     * rule must cover one key.
     */
    long afterFirstPlay(long listener, int minute) {
        if (perHour > 0 || spent(listener) + KeySpec.UNITS > budget) {
            return 0;
        }
        if (!selfSet) {
            return listener + KeySpec.UNITS;
        }
        // Pacing is strictest with an event of the day's first minute.
        return chance(listener, 0) < 1 ? 0 : asked(listener, KeySpec.UNITS, minute) + leastCharge(minute);
    }

    /** What a first play is charged in this minute, in thousandths of the day's first points. */
    long leastCharge(int minute) {
        return periodAt(minute).discounted(KeySpec.UNITS);
    }

    /** A key's state after an event that fits. Never 0. */
    public int nextKeyState(int keyState, int minute) {
        return keyState(plays(keyState) + 1, Math.max(keyState & MINUTE_MASK, minute));
    }

    int keyState(int plays, int latestMinute) {
        return spaced ? plays << MINUTE_BITS | latestMinute : exact ? Math.min(plays, perKey) : plays;
    }

    /** The state of a key with these plays, for an event that would count in this minute. */
    int keyState(PlayHistory earlier, int minute, int priceStep) {
        Require.that(
                priceStep == 0 || (exact && priceStep > 0 && priceStep < Charges.PRICE_STEPS),
                "a key's price needs exact charges, and a step of the ladder");
        int plays = earlier.plays();
        if (!exact || plays >= perKey) {
            return keyState(plays, earlier.latestMinute());
        }
        int discount = plays * KeySpec.UNITS - charges.overlap(earlier, minute);
        return priceStep << PRICE_SHIFT | discount << DISCOUNT_SHIFT | plays;
    }

    /** A key's state for an earlier minute than it was made for. An exact charge then assumes the worst. */
    int forEarlierMinute(int keyState) {
        return exact ? keyState & ~DISCOUNT_MASK : keyState;
    }

    public static double pointsSpent(long listener) {
        return (double) spent(listener) / KeySpec.UNITS;
    }

    /** Moves the states of the keys that the rule covers past an event that fits, and returns a bit for each. */
    int advanceKeys(int[] keyStates, int minute) {
        keyStates[firstKey] = nextKeyState(keyStates[firstKey], minute);
        for (int key = 1; key < shares.length; key++) {
            keyStates[firstKey + key] = nextKeyState(keyStates[firstKey + key], minute);
        }
        return ((1 << shares.length) - 1) << firstKey;
    }

    /** In thousandths of points. */
    static long spent(long listener) {
        return listener & SPENT_MASK;
    }

    /** How much of the {@link TallyRule}'s capacity the listener has used up. */
    static int tallied(long listener) {
        return (int) ((listener & ~NOTED) >>> TALLIED_SHIFT);
    }

    /** Whether the listener has added to the {@link RefusedListeners}. */
    static boolean isNoted(long listener) {
        return (listener & NOTED) != 0;
    }

    static long afterNote(long listener) {
        return listener | NOTED;
    }

    static long afterTally(long listener) {
        return listener + (1L << TALLIED_SHIFT);
    }

    private int plays(int keyState) {
        return spaced ? keyState >>> MINUTE_BITS : exact ? keyState & ((1 << DISCOUNT_SHIFT) - 1) : keyState;
    }

    /** At least what the event adds to the squared norm: 1, and twice its overlap with each earlier one on the key. */
    private long cost(int[] keyStates, int minute) {
        if (exact) {
            int keyState = keyStates[firstKey];
            int discount = (keyState & DISCOUNT_MASK) >>> DISCOUNT_SHIFT;
            return Charges.charge((long) plays(keyState) * KeySpec.UNITS - discount, keyState >>> PRICE_SHIFT);
        }
        long cost = KeySpec.UNITS + repeatCost(keyStates[firstKey], shares[0], minute);
        for (int key = 1; key < shares.length; key++) {
            cost += repeatCost(keyStates[firstKey + key], shares[key], minute);
        }
        return cost;
    }

    private long repeatCost(int keyState, int share, int minute) {
        if (keyState == 0) {
            return 0;
        }
        int overlap = spaced ? charges.overlap(keyState & MINUTE_MASK, minute) : KeySpec.UNITS;
        // Rounds up as Math.ceilDiv would, but without a branch that cannot be predicted.
        return (2L * plays(keyState) * overlap * share + KeySpec.UNITS - 1) / KeySpec.UNITS;
    }

    /** An hour that is no longer remembered counts as full. */
    private static int eventsInHour(long listener, int hour) {
        int age = latestHour(listener) - hour;
        if (age < 0) {
            return 0;
        }
        return age > 1
                ? Caps.MAX_PER_HOUR
                : (int) (listener >>> (age == 0 ? LATEST_SHIFT : PREVIOUS_SHIFT)) & Caps.MAX_PER_HOUR;
    }

    private static long countInHour(long listener, int hour) {
        int age = latestHour(listener) - hour;
        if (age >= 0) {
            return listener + (1L << (age == 0 ? LATEST_SHIFT : PREVIOUS_SHIFT));
        }
        long previous = eventsInHour(listener, hour - 1);
        return (listener & ~HOURS_MASK) | (long) hour << HOUR_SHIFT | previous << PREVIOUS_SHIFT | 1L << LATEST_SHIFT;
    }

    private static int latestHour(long listener) {
        return (int) (listener >>> HOUR_SHIFT) & 31;
    }
}
