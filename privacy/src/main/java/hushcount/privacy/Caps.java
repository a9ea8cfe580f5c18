package hushcount.privacy;

import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.admission.Pacing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one listener may contribute in one UTC day.
 *
 * @param points the squared L2 norm of the listener's day
 * @param perKey the most events on one key
 * @param perHour the most events in one UTC hour, or 0 for no such cap
 * @param selfSetting null for caps that the operator has fixed; otherwise these are one day's
 */
public record Caps(
        int points,
        int perKey,
        int perHour,
        Repeats repeats,
        @Nullable SelfSetting selfSetting) {
    public static final int MAX_POINTS = 1_000_000;
    /** Up to this many points, a ledger remembers a listener's whole day exactly. */
    public static final int MOST_EXACT_POINTS = 1_000;

    public static final int MAX_PER_KEY = 65_535;
    public static final int MAX_PER_KEY_SPACED = 31;
    public static final int MAX_PER_KEY_EXACT = 100;
    public static final int MAX_PER_HOUR = 2_047;

    /** The settings of self-set caps. {@link CapChooser} gives each day its own points; these complete fixed caps that name none. */
    public static final Caps DEFAULT = new Caps(120, 4, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS);

    public Caps {
        Objects.requireNonNull(repeats, "caps.repeats");
        Require.range("caps.points", points, 1, MAX_POINTS);
        Require.range("caps.per_key", perKey, 1, maxPerKey(repeats));
        Require.range("caps.per_hour", perHour, 0, MAX_PER_HOUR);
        Require.that(selfSetting == null || perHour == 0, "caps that set themselves have no caps.per_hour");
        Fitting fitting = selfSetting == null ? null : selfSetting.fitting();
        Require.that(
                fitting == null || fitting.largestRise() == 1 || points % Rise.POINTS_DIVISOR == 0,
                "caps that may rise need a multiple of " + Rise.POINTS_DIVISOR + " points");
    }

    public Caps(int points, int perKey, int perHour, Repeats repeats) {
        this(points, perKey, perHour, repeats, null);
    }

    /** Caps under which n events on a key cost n² points. */
    public Caps(int points, int perKey, int perHour) {
        this(points, perKey, perHour, Repeats.SQUARED);
    }

    /**
     * The caps of a configuration file, with null for what it leaves out. They set themselves unless it gives {@code
     * points} or {@code per_hour}. One that gives both {@code points} and {@code per_key} states the whole n² rule, which
     * is also the only rule for a large {@code per_key}.
     */
    public static Caps withDefaults(
            @Nullable Integer points, @Nullable Integer perKey, @Nullable Integer perHour, @Nullable Repeats repeats) {
        boolean squared = perKey != null && (points != null || perKey > MAX_PER_KEY_EXACT);
        return new Caps(
                Objects.requireNonNullElse(points, DEFAULT.points),
                Objects.requireNonNullElse(perKey, DEFAULT.perKey),
                Objects.requireNonNullElse(perHour, DEFAULT.perHour),
                Objects.requireNonNullElse(repeats, squared ? Repeats.SQUARED : DEFAULT.repeats),
                points == null && perHour == null ? new SelfSetting(perKey, null, null, true) : null);
    }

    public static int maxPerKey(Repeats repeats) {
        return switch (repeats) {
            case SQUARED -> MAX_PER_KEY;
            case SPACED -> MAX_PER_KEY_SPACED;
            case EXACT -> MAX_PER_KEY_EXACT;
        };
    }

    /** With the hints of a configuration file, either of which may be null. */
    public Caps expecting(@Nullable Integer events, @Nullable Integer listeners) {
        if (selfSetting == null) {
            Require.that(
                    events == null && listeners == null,
                    "caps.expected_events and caps.expected_listeners are for caps that set themselves: leave out caps.points and caps.per_hour");
            return this;
        }
        return new Caps(
                points,
                perKey,
                perHour,
                repeats,
                new SelfSetting(selfSetting.perKey(), events, listeners, selfSetting.allowsPrices()));
    }

    /** With {@code caps.prices} turned off. Fixed caps never have prices. */
    public Caps forbiddingPrices() {
        return selfSetting == null
                ? this
                : new Caps(
                        points,
                        perKey,
                        perHour,
                        repeats,
                        new SelfSetting(
                                selfSetting.perKey(),
                                selfSetting.expectedEvents(),
                                selfSetting.expectedListeners(),
                                false,
                                false,
                                selfSetting.fitting()));
    }

    /** Whether a day with these caps can have {@link Prices}. */
    public boolean canHavePrices() {
        return selfSetting != null && selfSetting.allowsPrices() && repeats == Repeats.EXACT && largestRise() == 1;
    }

    /** With the points that pay for {@link Prices} of this mean. */
    public Caps priced(double meanPrice) {
        if (meanPrice == meanPrice()) {
            return this;
        }
        Require.that(canHavePrices(), "these caps cannot have prices");
        int priced = (int) Math.round(points * meanPrice / meanPrice());
        return new Caps(
                priced,
                perKey,
                0,
                repeats,
                Objects.requireNonNull(selfSetting).with(new Fitting(paced(), 1, meanPrice)));
    }

    /** As they were chosen before the prices were. Rollups and the next day's caps start from these. */
    public Caps unpriced() {
        return priced(1);
    }

    public double meanPrice() {
        return selfSetting == null || selfSetting.fitting() == null
                ? 1
                : selfSetting.fitting().meanPrice();
    }

    public boolean prefersKnownKeys() {
        return selfSetting != null && selfSetting.prefersKnownKeys();
    }

    /** The same limits for every day, without pacing. */
    public Caps fixed() {
        return new Caps(points, perKey, perHour, repeats);
    }

    public boolean selfSet() {
        return selfSetting != null;
    }

    /** Whether listeners who head far past the points are thinned by {@link Pacing}. */
    public boolean paced() {
        return selfSetting != null
                && (selfSetting.fitting() == null || selfSetting.fitting().paced());
    }

    /** The largest factor by which the points may {@link Rise} within their day. */
    public int largestRise() {
        return selfSetting == null || selfSetting.fitting() == null
                ? 1
                : selfSetting.fitting().largestRise();
    }

    public Caps withoutRises() {
        return selfSetting == null || largestRise() == 1
                ? this
                : new Caps(points, perKey, 0, repeats, selfSetting.with(new Fitting(false, 1)));
    }

    /** The caps after a rise by this factor, as they would be on a day that had them from its start. */
    Caps risen(int factor) {
        SelfSetting setting = Objects.requireNonNull(selfSetting);
        return new Caps(
                points * factor,
                Math.max(perKey, setting.perKeyFor(points * factor, repeats)),
                0,
                repeats,
                setting.with(new Fitting(false, 1)));
    }
}
