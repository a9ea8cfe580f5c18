package hushcount.privacy.adaptive;

import hushcount.privacy.Activity;
import hushcount.privacy.Budget;
import hushcount.privacy.Caps;
import hushcount.privacy.Fitting;
import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import hushcount.privacy.SamplerError;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.Tree;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a day's self-set caps. It reads only the settings, the day before's plan and its published {@link Activity},
 * so it costs no privacy.
 */
public final class CapChooser {
    /** A day whose traffic began later than this minute says only how heavy its listeners are at least. */
    public static final int LATEST_START_OF_WHOLE_DAY = 6 * 60;

    /** The first minute after that with little noise. */
    public static final int MORNING = 12 * Tree.ANCHOR_SPAN - 1;

    /** Any audience has more of a day's listeners by then, whatever its time zones. */
    private static final double LEAST_IN_MORNING = 0.02;

    /** They suit an ordinary service, with some tens of events a listener. */
    private static final int FIRST_POINTS = 240;

    /**
     * Listeners are paced only if the points refuse over this share of the demand. Pacing favours the start of a session over its
     * end, which costs an ordinary day up to a tenth of its useful share. But caps this small would count nothing in the evening.
     */
    private static final double REFUSED_WHEN_PACED = 0.4;

    /** The sampler's error must be paid for as if the caps had risen as far as they may. It gets this share of epsilon. */
    private static final double MOST_EPSILON_FOR_RISES = 0.01;

    static final int LEAST_POINTS = 48;
    static final int MOST_POINTS = 64_000;

    /** The points rise until they refuse this share of the demand. With {@code per_key}, that is about 30% of events. */
    private static final double REFUSED_FOR_ESTIMATES = 0.15;

    /**
     * While ledgers stay exact they rise further, until about 15% of events are refused. That makes counts useful too, and
     * costs estimates 4%. Larger caps would pay for it in memory as well.
     */
    private static final double REFUSED_FOR_COUNTS = 0.05;

    /** They fall less far, and allow for all of a level's listeners being at its top: a count that was right should stay so. */
    private static final double REFUSED_WHEN_FALLING = 0.1;

    private static final double HALF_A_LEVEL = Math.sqrt(2);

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

        /** Takes each event to cost only one point, and the noise to hide some listeners. */
        boolean holds(Parameters day, Activity activity) {
            int points = day.caps().points();
            double hidden = Activity.IGNORED_STDDEVS * activity.stddev();
            double needed = 0;
            long each = 0;
            for (double from = 1; from < points; from *= STEP) {
                long more = bytesPerListener.applyAsLong(day, (int) Math.min(points, Math.ceil(from * STEP))) - each;
                needed += (activity.askingFor(from) + hidden) * more;
                each += more;
            }
            return needed <= bytes;
        }
    }

    /**
     * The day before, if its caps set themselves too.
     *
     * @param activity null if the day has no release at {@link Activity#MINUTE}
     * @param whole false if the cluster missed much of the day, whose listeners then seem lighter than they are
     */
    public record Yesterday(
            Caps caps, List<Rise> rises, @Nullable Activity activity, boolean whole) {
        public Yesterday(Caps caps, @Nullable Activity activity, boolean whole) {
            this(caps, List.of(), activity, whole);
        }
    }

    private final Parameters settings;
    private final SelfSetting given;
    private final Memory memory;

    private CapChooser(Parameters settings, SelfSetting given, Memory memory) {
        this.settings = settings;
        this.given = given;
        this.memory = memory;
    }

    /** Whether a day's traffic had begun by its {@link #MORNING}, going by the published number of its listeners then. */
    public static boolean beganEarly(long listenersInMorning, Activity day) {
        return (double) listenersInMorning >= LEAST_IN_MORNING * (double) day.everyone();
    }

    /** The settings with the day's caps. Fixed caps stay as they are. */
    public static Parameters choose(Parameters settings, @Nullable Yesterday yesterday, Memory memory) {
        SelfSetting given = settings.caps().selfSetting();
        return given == null
                ? settings
                : new CapChooser(settings, given.withoutPreferences(), memory).choose(yesterday);
    }

    /** The same for a cluster's first day, if it has ample memory. */
    public static Parameters firstDay(Parameters settings) {
        return choose(settings, null, Memory.UNLIMITED);
    }

    /** At least the sampler's error of any caps that could have been chosen for a day of self-set caps. */
    public static SamplerError largestSamplerError(Parameters day) {
        // These caps span the scales of all others, and have the most keys. A budget that is too small for them has so
        // much
        // noise that a key's error only grows with the points.
        int factor = Rise.FACTORS.getLast();
        Parameters widest = day.tryCaps(rising(day.caps(), MOST_POINTS / factor, factor))
                .filter(_ -> day.versions().capsCanRise())
                .orElseGet(() -> withMostPoints(day));
        return Budget.of(widest).samplerError();
    }

    /** Self-set caps with at least so many points, which may rise by up to this factor. */
    private static Caps rising(Caps caps, int leastPoints, int factor) {
        return new Caps(
                Math.ceilDiv(leastPoints, Rise.POINTS_DIVISOR) * Rise.POINTS_DIVISOR,
                caps.perKey(),
                0,
                caps.repeats(),
                Objects.requireNonNull(caps.selfSetting()).with(new Fitting(false, factor)));
    }

    /** A day of self-set caps with at least as many points as could have been chosen for it. */
    private static Parameters withMostPoints(Parameters day) {
        Parameters most = day.withCaps(day.caps().withoutRises().unpriced());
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
            return pacedIfTooSmall(within(leastPointsFor(hint), listeners == null ? null : hint), hint);
        }
        if (yesterday == null) {
            return mayRise(within(FIRST_POINTS, null));
        }
        int points = yesterday.caps.unpriced().points() * Rise.factorAt(yesterday.rises, Activity.MINUTE);
        boolean wasUnmeasured = yesterday.caps.largestRise() > 1;
        Activity activity = yesterday.activity;
        if (activity == null
                || activity.everyone() < Math.max(CONVINCING_LISTENERS, CONVINCING_STDDEVS * activity.stddev())) {
            Parameters same = within(points, null);
            return wasUnmeasured ? mayRise(same) : with(same, new Fitting(wasFoundTooSmall(before), 1));
        }
        // A first rise comes soon after the traffic begins, which may be long after the cluster did.
        boolean whole = yesterday.whole
                && (yesterday.rises.isEmpty() || yesterday.rises.getFirst().minute() <= LATEST_START_OF_WHOLE_DAY);
        // One quiet day, or an outage, must not leave the next with far too little.
        double least = whole ? points / 2.0 : points;
        // Points that a rise has only guessed at give way to a whole day's measurement.
        double fallen = whole && !yesterday.rises.isEmpty()
                ? yesterday.caps.points()
                : Math.max(least, HALF_A_LEVEL * pointsFor(activity, REFUSED_WHEN_FALLING));
        double wanted =
                Math.clamp(Math.max(leastPointsFor(activity), Math.min(points, fallen)), LEAST_POINTS, MOST_POINTS);
        Parameters day = pacedIfTooSmall(
                within(Math.max(wanted / points, points / wanted) < LEAST_CHANGE ? points : wanted, activity),
                activity);
        return wasUnmeasured && !whole && !day.caps().paced() ? mayRise(day) : day;
    }

    /** Plans of stored formats 2 and 3 were paced whatever the activity showed. */
    private static boolean wasFoundTooSmall(@Nullable SelfSetting before) {
        return before != null && before.fitting() != null && before.fitting().paced();
    }

    private Parameters pacedIfTooSmall(Parameters day, Activity activity) {
        return with(day, new Fitting(day.caps().points() < pointsFor(activity, REFUSED_WHEN_PACED), 1));
    }

    private Parameters with(Parameters day, Fitting fitting) {
        Caps caps = day.caps();
        return day.withCaps(new Caps(caps.points(), caps.perKey(), 0, caps.repeats(), given.with(fitting)));
    }

    /** The day with caps that may rise as far as its budget can cheaply allow for. */
    private Parameters mayRise(Parameters day) {
        return Rise.FACTORS.reversed().stream()
                .map(factor -> rising(day.caps(), day.caps().points(), factor))
                .filter(caps -> caps.points() * caps.largestRise() <= MOST_POINTS
                        && day.versions().capsCanRise())
                .flatMap(rising -> day.tryCaps(rising).stream())
                .filter(rising -> Budget.of(rising).samplerError().cost(day.epsilon(), day.delta())
                        <= MOST_EPSILON_FOR_RISES * day.epsilon())
                .findFirst()
                .orElse(day);
    }

    private double leastPointsFor(Activity activity) {

        return Math.max(
                pointsFor(activity, REFUSED_FOR_ESTIMATES),
                Math.min(pointsFor(activity, REFUSED_FOR_COUNTS), Caps.MOST_EXACT_POINTS));
    }

    private static double pointsFor(Activity activity, double refusedShare) {
        double ignored = activity.ignoredListeners();
        double granted = (1 - refusedShare) * activity.demand(ignored);
        double points = 1;
        while (points < MOST_POINTS && activity.demandUpTo(points, ignored) < granted) {
            points *= STEP;
        }
        return Math.min(points, MOST_POINTS);
    }

    /** The most points, up to those wanted, that the memory holds and that the budget can be calibrated for. */
    private Parameters within(double wanted, @Nullable Activity activity) {
        for (double points = wanted; points > LEAST_POINTS; points /= STEP) {
            Optional<Parameters> day = settings.tryCaps(capsWith(points));
            if (day.isPresent() && (activity == null || memory.holds(day.get(), activity))) {
                return day.get();
            }
        }
        return settings.tryCaps(capsWith(LEAST_POINTS)).orElse(settings);
    }

    private Caps capsWith(double wanted) {
        int points =
                BigDecimal.valueOf(Math.round(wanted)).round(new MathContext(2)).intValue();
        return new Caps(
                points,
                given.perKeyFor(points, settings.caps().repeats()),
                0,
                settings.caps().repeats(),
                given.with(new Fitting(false, 1)));
    }
}
