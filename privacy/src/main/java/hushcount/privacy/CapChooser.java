package hushcount.privacy;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Optional;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a day's self-set caps. It reads only the settings, the day before's plan and its published {@link Activity},
 * so it costs no privacy.
 */
public final class CapChooser {
    private static final int LEAST_POINTS = 48;
    private static final int MOST_POINTS = 64_000;

    /** The points rise until they refuse this share of the demand. With pacing and {@code per_key}, that is about 30% of events. */
    private static final double REFUSED_FOR_ESTIMATES = 0.15;

    /**
     * While ledgers stay exact they rise further, until about 15% of events are refused. That makes counts useful too, and
     * costs estimates 4%. Larger caps would pay for it in memory as well.
     */
    private static final double REFUSED_FOR_COUNTS = 0.05;

    /** The same where {@link PreferredKeys} bear less of the refusals. */
    private static final double REFUSED_WITH_PREFERRED_KEYS = 0.1;

    /** They fall less far, and allow for all of a level's listeners being at its top: a count that was right should stay so. */
    private static final double REFUSED_WHEN_FALLING = 0.1;

    private static final double HALF_A_LEVEL = Math.sqrt(2);

    /** One key can then take about an eighth of a listener's points. */
    private static final double POINTS_PER_SQUARED_PLAY = 7.5;

    /** The heaviest listeners are mostly bots, and must not raise everyone's noise. */
    private static final double IGNORED_LISTENERS = 0.005;

    /** The noise in the number who ask for very much would count for thousands of points each. */
    private static final double IGNORED_STDDEVS = 2;

    private static final double CONVINCING_STDDEVS = 8;
    private static final int CONVINCING_LISTENERS = 100;

    /** Any number will do where the hint gives none, for then only shares are used. */
    private static final long NOMINAL_LISTENERS = 1_000_000;

    /** A smaller change gains nothing that analysts would notice, and they would notice the step in the counts. */
    private static final double LEAST_CHANGE = 1.15;

    /** Demand and points are gone through in steps of this ratio. */
    private static final double STEP = 1.05;

    /**
     * What a cluster can hold, by its configuration.
     *
     * @param bytes for one copy of all listeners
     * @param bytesPerListener the most that one takes under some settings, with so many counted events
     */
    public record Memory(long bytes, ToLongBiFunction<Parameters, Integer> bytesPerListener) {
        public static final Memory UNLIMITED = new Memory(Long.MAX_VALUE, (_, _) -> 0);
    }

    /**
     * The day before, if its caps set themselves too.
     *
     * @param activity null if the day has no release at {@link Activity#MINUTE}
     * @param whole false if the cluster missed much of the day, whose listeners then seem lighter than they are
     */
    public record Yesterday(Caps caps, @Nullable Activity activity, boolean whole) {}

    private final Parameters settings;
    private final SelfSetting given;
    private final Memory memory;

    private CapChooser(Parameters settings, SelfSetting given, Memory memory) {
        this.settings = settings;
        this.given = given;
        this.memory = memory;
    }

    /** The settings with the day's caps. Fixed caps stay as they are. */
    public static Parameters choose(Parameters settings, @Nullable Yesterday yesterday, Memory memory) {
        SelfSetting given = settings.caps().selfSetting();
        return given == null ? settings : new CapChooser(settings, given, memory).choose(yesterday);
    }

    /** A day of self-set caps with at least as many points as could have been chosen for it. */
    static Parameters withMostPoints(Parameters day) {
        Parameters most = day;
        for (int step = Integer.highestOneBit(MOST_POINTS); step > 0; step /= 2) {
            Caps caps = most.caps();
            int points = Math.clamp(MOST_POINTS, caps.points(), caps.points() + step);
            most = day.tryCaps(new Caps(points, caps.perKey(), 0, caps.repeats(), caps.selfSetting()))
                    .orElse(most);
        }
        return most;
    }

    private Parameters choose(@Nullable Yesterday yesterday) {
        Integer expected = given.expectedEvents();
        SelfSetting before = yesterday == null ? null : yesterday.caps.selfSetting();
        if (expected != null && (before == null || !expected.equals(before.expectedEvents()))) {
            Integer listeners = given.expectedListeners();
            Activity hint = Activity.expected(expected, listeners == null ? NOMINAL_LISTENERS : listeners);
            return within(leastPointsFor(hint), listeners == null ? null : hint);
        }
        if (yesterday == null) {
            return settings;
        }
        int points = yesterday.caps.points();
        Activity activity = yesterday.activity;
        if (activity == null
                || activity.everyone() < Math.max(CONVINCING_LISTENERS, CONVINCING_STDDEVS * activity.stddev())) {
            return within(points, null);
        }
        // One quiet day, or an outage, must not leave the next with far too little.
        double fallen = Math.max(
                HALF_A_LEVEL * pointsFor(activity, REFUSED_WHEN_FALLING), yesterday.whole ? points / 2.0 : points);
        double wanted =
                Math.clamp(Math.max(leastPointsFor(activity), Math.min(points, fallen)), LEAST_POINTS, MOST_POINTS);
        return within(Math.max(wanted / points, points / wanted) < LEAST_CHANGE ? points : wanted, activity);
    }

    private double leastPointsFor(Activity activity) {
        double forCounts = given.prefersKnownKeys() ? REFUSED_WITH_PREFERRED_KEYS : REFUSED_FOR_COUNTS;
        return Math.max(
                pointsFor(activity, REFUSED_FOR_ESTIMATES),
                Math.min(pointsFor(activity, forCounts), Caps.MOST_EXACT_POINTS));
    }

    private static double pointsFor(Activity activity, double refusedShare) {
        double ignored = Math.max(IGNORED_LISTENERS * activity.everyone(), IGNORED_STDDEVS * activity.stddev());
        double granted = (1 - refusedShare) * demandUpTo(Activity.demandOf(Activity.LEVELS - 1), activity, ignored);
        double points = 1;
        while (points < MOST_POINTS && demandUpTo(points, activity, ignored) < granted) {
            points *= STEP;
        }
        return Math.min(points, MOST_POINTS);
    }

    /** The sum over listeners of their demand, cut off at so many points. */
    private static double demandUpTo(double points, Activity activity, double ignored) {
        double sum = 0;
        for (double from = 0, to = 1; from < points; from = to, to *= STEP) {
            sum += (Math.min(to, points) - from) * Math.max(0, activity.askingFor(to) - ignored);
        }
        return sum;
    }

    /** The most points, up to those wanted, that the memory holds and that the budget can be calibrated for. */
    private Parameters within(double wanted, @Nullable Activity activity) {
        for (double points = wanted; points > LEAST_POINTS; points /= STEP) {
            Optional<Parameters> day = settings.tryCaps(capsWith(points));
            if (day.isPresent() && (activity == null || bytesFor(day.get(), activity) <= memory.bytes)) {
                return day.get();
            }
        }
        return settings.tryCaps(capsWith(LEAST_POINTS)).orElse(settings);
    }

    private Caps capsWith(double wanted) {
        int points =
                BigDecimal.valueOf(Math.round(wanted)).round(new MathContext(2)).intValue();
        int perKey = Math.clamp(
                Math.round(Math.sqrt(points / POINTS_PER_SQUARED_PLAY)),
                Caps.DEFAULT.perKey(),
                Caps.MAX_PER_KEY_SPACED);
        return new Caps(
                points,
                requireNonNullElse(given.perKey(), perKey),
                0,
                settings.caps().repeats(),
                given);
    }

    /** Takes each event to cost only one point, and the noise to hide some listeners. */
    private double bytesFor(Parameters day, Activity activity) {
        int points = day.caps().points();
        double hidden = IGNORED_STDDEVS * activity.stddev();
        double bytes = 0;
        long each = 0;
        for (double from = 1; from < points; from *= STEP) {
            long more = memory.bytesPerListener.applyAsLong(day, (int) Math.min(points, Math.ceil(from * STEP))) - each;
            bytes += (activity.askingFor(from) + hidden) * more;
            each += more;
        }
        return bytes;
    }
}
