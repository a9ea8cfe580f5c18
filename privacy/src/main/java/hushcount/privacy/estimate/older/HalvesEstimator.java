package hushcount.privacy.estimate.older;

import static hushcount.privacy.estimate.Belief.square;
import static hushcount.privacy.estimate.TallyReader.MIDNIGHT;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.Tree;
import hushcount.privacy.estimate.Belief;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.HeavyListening;
import hushcount.privacy.estimate.TallyReader;
import hushcount.privacy.estimate.TimingBias;
import hushcount.privacy.estimate.Waypoints;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Versions 1 to 3 of the estimator, which know of a key's timing only how it leans to the two halves of the day so far.
 *
 * <p>A running total gets two corrections. The value at the last anchor minute has far less noise, so that value is
 * carried forward at the pace of its group. The result is scaled up by the group's ratio of all events to counted ones.
 * A key that was played later or earlier than its group gets a higher or lower ratio, by its {@link Rhythm}. A change is scaled up by the ratio of its own minutes. Each correction fades where its tallies are mostly noise.
 *
 * <p>All of them assume that the key's listeners are capped as often as the group's at the same hours. The interval allows for the usual
 * differences between keys, and its upper end for a ratio that an audience is too small to measure. Where nearly all events are refused, the few that count may be any few, and the estimate is
 * marked as saturated. From version 3 on, so is any that may be several times off: see {@link Estimate#saturated}.
 */
public final class HalvesEstimator implements Estimator {
    private static final int SPAN = Tree.ANCHOR_SPAN;

    /** How far a key's present value must be from the carried one, in standard deviations, to overrule it. */
    private static final double KEY_SURPRISE = 3;

    /** From version 3 on, one this far away is taken as it is, so that nothing of a spike is held back. */
    private static final double KEY_LEAP = 30;

    /** What is expected of the share of events that is counted, before any tally is read. */
    private static final Belief USUAL_KEPT_SHARE = new Belief(0.8, square(0.2));

    /** Below this share of counted events, counts are taken to have stopped following the traffic. */
    private static final double LEAST_KEPT_SHARE = 0.2;

    /** From this {@link TallyReader#overflow} on, the tallies are. */
    private static final double MOST_OVERFLOW = 0.4;

    /** An estimate that is surely this many times too low is no estimate: its audience is too small to measure a ratio. */
    private static final double MOST_SHORTFALL = 1.5;

    /** Were every share of counted events as likely, a 95% interval would end at this ratio: one in 40 counted. */
    private static final double MOST_UNMEASURED_RATIO = 39;

    /** From version 3 on, tallies confirm a ratio if they leave no estimate open that is this many times higher. */
    private static final double CONFIRMED = 1.2;

    /**
     * In standard deviations. A small audience's estimates are shown just when noise makes its listening look light, so at
     * the usual 1.96 many of those shown would be too low.
     */
    private static final double RULED_OUT = 3;

    /** In standard deviations. A group is taken for heavier than everyone on slight evidence, since that only widens intervals. */
    private static final double HEAVIER = 1;

    /** Ordinary groups' estimates differ by this share from what everyone's ratio would give. */
    private static final double USUAL_SURPLUS = 0.1;

    /** Listeners run out of points, so the last minutes' ratio is up to about this many times that of the day so far. */
    private static final double LATE_OVER_DAY = 6;

    /** How far a share of the counted events that fell in the earlier half is expected to be from the clock's, or everyone's. */
    private static final double EARLY_SHARE_SPREAD = 0.15;

    /** The least standard deviation, between a group's keys, of the logarithm of their ratios. */
    private static final double TASTE_SPREAD = 0.15;

    /** It is up to this much more while few events are refused, since those come from a few, unusual listeners. */
    private static final double RARE_REFUSALS_SPREAD = 0.3;

    /** That part fades as this power of the share of counted events. */
    private static final int RARITY_POWER = 6;

    /** A run of refusals is taken to be as long as the cap on one key, and at least this. */
    private static final int LEAST_RUN = 4;

    /** Where listeners are not counted, each is taken to have an event counted for each point, but at most this many times the cap on one key. */
    private static final int USUAL_EVENTS_OVER_KEY_CAP = 30;

    /** A measured share's variance depends on the share. Starting from the prior's, it settles in so many rounds. */
    private static final int ROUNDS = 3;

    /** @param keptLately the share of events that was counted in the later half of the day so far */
    private record Shares(Trend trend, Belief kept, Belief keptLately) {}

    /**
     * All that the estimates of a minute's running totals need.
     *
     * @param earlierRhythm by the halves of the anchor before
     * @param middleRatio where the halves meet
     * @param latestRatio the highest ratio of a key that was played only in the last hours
     * @param unmeasuredRatio the highest ratio that is not ruled out; 0 if the one used is confirmed
     */
    private record Day(
            Trend trend,
            Belief kept,
            Scaling scaling,
            Rhythm rhythm,
            Rhythm earlierRhythm,
            double middleRatio,
            double latestRatio,
            double anchorVariance,
            boolean fallsShort,
            double unmeasuredRatio,
            KeyCapLosses keyCapLosses,
            double mostRefused) {}

    private final Calibration calibration;
    private final RuleVersions versions;
    private final int firstMinute;
    private final int keyIndex;
    private final TallyReader tallies;
    private final HeavyListening heavyListening;
    private final @Nullable HalvesEstimator ofAll;
    private final Map<Integer, Shares> shares = new HashMap<>();
    private final Map<Integer, Day> days = new HashMap<>();
    private final Map<Integer, Scaling> periods = new HashMap<>();
    private final Map<Integer, Double> refusedInPeriods = new HashMap<>();

    /**
     * For the main key or a rollup, from the tallies over everyone. It serves keys that belong to no group.
     *
     * @param activity the values of {@link HeavyListening#keys}
     */
    public HalvesEstimator(
            Calibration calibration, int firstMinute, int keyIndex, Published everyones, Published activity) {
        this(calibration, firstMinute, keyIndex, everyones, new HeavyListening(calibration, activity), null);
    }

    private HalvesEstimator(
            Calibration calibration,
            int firstMinute,
            int keyIndex,
            Published published,
            HeavyListening heavyListening,
            @Nullable HalvesEstimator ofAll) {
        this.heavyListening = heavyListening;
        this.calibration = calibration;
        versions = calibration.versions();
        this.firstMinute = firstMinute;
        this.keyIndex = keyIndex;
        this.ofAll = ofAll;
        int owner = Tallies.ownerOf(calibration.parameters(), keyIndex);
        tallies = new TallyReader(
                calibration,
                new TallyRule(calibration.parameters(), owner),
                Tallies.indexOf(ofAll == null ? Tallies.ALL_COUNTED : Tallies.GROUP_COUNTED, owner),
                published,
                ofAll == null ? null : ofAll.tallies);
    }

    @Override
    public Estimator ofGroup(Published groups) {
        return new HalvesEstimator(calibration, firstMinute, keyIndex, groups, heavyListening, this);
    }

    /** The last minute so far that ends a span of 32; early in the day, when that would be too far back, the minute. */
    public static int anchor(int minute) {
        return minute < 2 * SPAN ? minute : (minute + 1) / SPAN * SPAN - 1;
    }

    /** The anchor before the minute's own; early in the day, when there is none, its own. */
    static int earlierAnchor(int minute) {
        int anchor = anchor(minute);
        return anchor < 2 * SPAN ? anchor : anchor - SPAN;
    }

    static int halfway(int minute) {
        return anchor(anchor(minute) / 2);
    }

    static int earlierHalfway(int minute) {
        return halfway(earlierAnchor(minute));
    }

    /** Between a figure of the earlier anchor and that of the last, which it reaches at the next. */
    static double glide(double earlier, double latest, int minute) {
        return earlierAnchor(minute) == anchor(minute)
                ? latest
                : earlier + (latest - earlier) * (minute - anchor(minute)) / SPAN;
    }

    /** The start of about the last eighth of the day so far. */
    private static int lastEighth(int minute) {
        return anchor(anchor(minute) * 7 / 8);
    }

    private static int fiveEighths(int minute) {
        return Math.min(minute, Math.max(halfway(minute) + SPAN, anchor(anchor(minute) * 5 / 8)));
    }

    public static int[] waypointMinutes(int minute) {
        return new int[] {earlierHalfway(minute), halfway(minute), anchor(minute)};
    }

    /** The minutes at which an estimate that ends at this one reads the tallies. A change also reads its start. */
    public static IntStream tallyMinutes(int minute) {
        int earlier = earlierAnchor(minute);
        return IntStream.of(
                halfway(earlier),
                halfway(minute),
                fiveEighths(minute),
                lastEighth(minute),
                earlierAnchor(earlierAnchor(earlier)),
                earlierAnchor(earlier),
                earlier,
                anchor(minute),
                minute);
    }

    /** The larger the key and the less sure the pace, the more its present value counts. */
    @Override
    public Estimate total(int minute, Waypoints waypoints, long now) {
        Halves before = Halves.of(waypoints).from(firstMinute, minute);
        Day day = day(minute);
        Long atAnchor = before.anchor();
        if (atAnchor == null) {
            return scaled(minute, before, now, (double) now, square(calibration.stddev(keyIndex, minute)));
        }
        Belief growth = day.trend.growth();
        Belief carried = new Belief(atAnchor * (1 + growth.mean()), square((double) atAnchor) * growth.variance());
        double noise = square(calibration.scale(keyIndex)) * day.trend.varianceOfChange();
        Belief counted = carried.given(new Belief((double) now, noise), KEY_SURPRISE);
        if (versions.estimatesGlide() && square((double) now - carried.mean()) > square(KEY_LEAP) * noise) {
            counted = new Belief((double) now, counted.variance());
        }
        double ownPace = Math.min(noise, square(Trend.SPREAD * atAnchor * growth.mean()));
        return scaled(minute, before, now, counted.mean(), day.anchorVariance + Math.max(counted.variance(), ownPace));
    }

    private Estimate scaled(int minute, Halves before, long now, double counted, double variance) {
        Day day = day(minute);
        Rhythm.Timing timing = day.rhythm.of(before.halfway(), counted, versions);
        double excess = versions.estimator() == 1 ? 0 : timing.excess();
        if (versions.estimatesGlide()) {
            excess = glide(
                    day.earlierRhythm
                            .of(before.earlierHalfway(), counted, versions)
                            .excess(),
                    excess,
                    minute);
        }
        Scaling scaling = day.scaling.timed(excess, timing, day.latestRatio);
        if (versions.withholdsGuesses()) {
            scaling = scaling.towards(day.middleRatio, timing).assuming(counted - (double) now);
            // An early key may have stopped, and then nothing that was carried forward is real.
            double carried =
                    before.anchor() == null ? 0 : Math.max(0, counted - (double) Math.max(now, before.anchor()));
            return day.keyCapLosses
                    .widen(scaling, 0, counted, day.mostRefused)
                    .of(counted, variance + square(timing.early() * carried), versions);
        }
        return scaling.of(counted, variance, versions);
    }

    @Override
    public Estimate change(int since, int minute, long before, Waypoints between, long now) {
        Scaling scaling = periods.computeIfAbsent(since * Tree.MINUTES + minute, _ -> scalingBetween(since, minute));
        double noise = square(calibration.stddevOfChange(keyIndex, since, minute));
        double counted = (double) (now - before);
        if (versions.withholdsGuesses()) {
            Scaling timed =
                    timed(scaling, since, minute, before, Halves.of(between).halfway(), now);
            double mostRefused =
                    refusedInPeriods.computeIfAbsent(since * Tree.MINUTES + minute, _ -> mostRefused(since, minute));
            return day(minute)
                    .keyCapLosses
                    .widen(timed, (double) before, (double) now, mostRefused)
                    .of(counted, noise, versions);
        }
        if (scaling.saturated()) {
            // Scaling up would give mostly noise. Unless it clearly did not, the key keeps its share of the group.
            double share = (double) now / Math.max(1.0, (double) tallies.counted(minute));
            TallyReader.Sample group = tallies.between(since, minute);
            Belief usual = new Belief(share * (double) group.counted(), square(share) * group.noise());
            double excess = new Belief(0, 0)
                    .given(new Belief(counted - usual.mean(), noise + usual.variance()), KEY_SURPRISE)
                    .mean();
            counted = share * Math.max(0, group.events()) / (1 + scaling.ratio()) + excess;
        }
        return scaling.of(counted, noise, versions);
    }

    /** The ratio grows within a long period, so it matters where in it the key was played. */
    private Scaling timed(Scaling scaling, int since, int minute, long before, @Nullable Long halfway, long now) {
        if (since >= lastEighth(minute)) {
            return scaling;
        }
        double usualBefore = Math.clamp(shareThrough(since, minute).mean(), 0, 1);
        if (since < halfway(minute)) {
            Rhythm.Timing timing = rhythmAfter(since, minute, usualBefore, scaling.ratio())
                    .of(halfway == null ? null : Long.valueOf(halfway - before), (double) (now - before), versions);
            scaling = scaling.timed(timing.excess(), timing, day(minute).latestRatio)
                    .towards(day(minute).middleRatio, timing);
        }
        // No value shows when it was played within a half. One that was unlike its group before may be so there too.
        double expected = usualBefore * (double) now;
        double lean = expected == 0 ? 0 : Math.clamp(1 - (double) before / expected, -1, 1);
        double ratio = scaling.ratio();
        return lean > 0
                ? scaling.reaching(ratio + lean * (day(minute).latestRatio - ratio))
                : scaling.reachingDown(
                        ratio + lean * (ratio - shares(since).trend.ratio()));
    }

    private Rhythm rhythmAfter(int since, int minute, double usualBefore, double ratio) {
        Belief early = shareThrough(halfway(minute), minute);
        double rest = Math.max(Double.MIN_NORMAL, 1 - usualBefore);
        return new Rhythm(
                new Belief((early.mean() - usualBefore) / rest, early.variance() / square(rest)),
                square(calibration.stddevOfChange(keyIndex, since, halfway(minute))),
                1 / shares(minute).keptLately.mean() - 1 - ratio);
    }

    private Day day(int minute) {
        return days.computeIfAbsent(minute, _ -> {
            Day everyones = ofAll == null ? null : ofAll.day(minute);
            Shares shares = shares(minute);
            Trend trend = shares.trend;
            Belief kept = shares.kept;
            Belief lately = shares.keptLately;
            boolean fallsShort = (everyones != null ? everyones.fallsShort : isDoubted(trend.ratio(), minute))
                    || tallies.surelyExceeds(MOST_SHORTFALL * (1 + trend.ratio()) - 1, minute);
            boolean frozen = fallsShort || isFrozen(kept, kept) || isFrozen(lately, kept);
            double anchorVariance = square(calibration.stddev(keyIndex, anchor(minute))
                    * (1 + trend.growth().mean()));
            double unmeasured = Math.max(
                    everyones == null ? 0 : everyones.unmeasuredRatio,
                    answersForItself(minute) ? unmeasuredRatio(trend.ratio(), minute) : 0);
            double overflow = tallies.overflow(minute, 1 / kept.mean() - 1);
            Scaling scaling = withoutFew(scaling(trend.ratio(), kept, overflow, frozen), MIDNIGHT, minute)
                    .allowing(unmeasured);
            // Without the noise, which hours that nobody played in would make boundless.
            Scaling afterHalfway = scalingOf(new Belief(
                    keptShare(halfway(minute), fiveEighths(minute), loosened(kept))
                            .mean(),
                    0));
            Scaling ofLatest = scalingOf(keptShare(lastEighth(minute), minute, loosened(lately)));
            double latestRatio = Math.max(scaling.ratio(), ofLatest.ratio() + ofLatest.up());
            return new Day(
                    trend,
                    kept,
                    scaling,
                    rhythm(anchor(minute), minute),
                    rhythm(earlierAnchor(minute), minute),
                    afterHalfway.ratio() - afterHalfway.down(),
                    versions.withholdsGuesses()
                            ? Math.max(latestRatio, unmeasuredRatio(lastEighth(minute), minute))
                            : latestRatio,
                    anchorVariance,
                    fallsShort,
                    unmeasured,
                    versions.withholdsGuesses() ? keyCapLosses(anchor(minute), minute) : KeyCapLosses.UNKNOWN,
                    mostRefused(MIDNIGHT, minute));
        });
    }

    private KeyCapLosses keyCapLosses(int anchor, int minute) {
        double fullCount =
                calibration.parameters().capsOf(keyIndex).perKey() * counted(MIDNIGHT, minute) / eventsEach(minute);
        double ownRatio = shares(minute).trend.ratio();
        double shareOfFew = tallies.through(minute).shareOfFew() * ownRatio / (1 + ownRatio);
        // Where activity cannot explain refusals, a few listeners may have lost them in loops.
        if (keyIndex != 0 || heavyListening.listeners(anchor).isEmpty()) {
            return new KeyCapLosses(
                    fullCount, Math.min(ownRatio, tallies.mostRatioOfFew(anchor)) / (1 + ownRatio), shareOfFew);
        }
        double ratio = everyones().shares(minute).trend.ratio();
        double ofEveryone = Math.max(0, ratio - heavyListening.ratioForPoints(anchor)) / (1 + ratio);
        double ofGroup = Math.clamp(ownRatio - ratio, 0, tallies.mostRatioOfFew(anchor)) / (1 + ownRatio);
        return new KeyCapLosses(fullCount, ofEveryone + ofGroup, shareOfFew);
    }

    /** A listener's counted events. The more of a group's are refused beyond everyone's, the nearer it is to the most. */
    private double eventsEach(int minute) {
        Caps caps = calibration.parameters().capsOf(keyIndex);
        double most = Math.min(caps.points(), USUAL_EVENTS_OVER_KEY_CAP * caps.perKey());
        OptionalDouble listeners = heavyListening.listeners(minute);
        if (listeners.isEmpty()) {
            return most;
        }
        double usual = everyones().counted(MIDNIGHT, minute) / listeners.getAsDouble();
        double surplus = surplusOverEveryone(minute);
        double nearer = surplus == 0
                ? 0
                : surplus / (surplus + everyones().shares(minute).trend.ratio());
        return usual + nearer * Math.max(0, most - usual);
    }

    private HalvesEstimator everyones() {
        return ofAll == null ? this : ofAll;
    }

    /** Fixed caps already take a key to be as full as it can be, so they get no further margin here. */
    private double mostRefused(int since, int minute) {
        double deviations = calibration.parameters().caps().selfSet() ? RULED_OUT : Interval.Z_95;
        return tallies.events(tallies.between(since, minute).mostCapped(deviations));
    }

    /** The group's counted events, or as many as its noise could hide. */
    private double counted(int since, int minute) {
        TallyReader.Sample sample = tallies.between(since, minute);
        return tallies.events(Math.max((double) sample.counted(), 1 + Interval.Z_95 * Math.sqrt(sample.noise())));
    }

    private Shares shares(int minute) {
        return shares.computeIfAbsent(minute, _ -> {
            Shares everyones = ofAll == null ? null : ofAll.shares(minute);
            Trend trend = Trend.of(calibration, tallies, minute, everyones == null ? null : everyones.trend);
            Belief kept = keptShare(MIDNIGHT, minute, everyones == null ? USUAL_KEPT_SHARE : loosened(everyones.kept));
            double usedShare = 1 / (1 + trend.ratio());
            Belief prior = loosened(everyones == null ? new Belief(usedShare, kept.variance()) : everyones.keptLately);
            return new Shares(trend, kept, keptShare(halfway(minute), minute, prior));
        });
    }

    /** What a few listeners have lost may lie on a few keys, and so on none of the others. */
    private Scaling withoutFew(Scaling scaling, int since, int minute) {
        return versions.withholdsGuesses()
                ? scaling.doubting(tallies.between(since, minute).shareOfFew())
                : scaling;
    }

    /** Where many listeners are known to be far past the caps, it is for the tallies to show that a ratio is not too low. */
    private boolean isDoubted(double ratio, int minute) {
        return ((heavyListening.isCommon(anchor(minute)) || heavyListening.isCommon(minute))
                        && isUnconfirmed(ratio, minute))
                || (versions.withholdsGuesses() && isBelied(ratio, anchor(minute)) && isBelied(ratio, minute));
    }

    /** The ratio in use is held back against noise, and may stay far below the measured one. */
    private boolean isBelied(double ratio, int minute) {
        return 1 + tallies.through(minute).ratio().mean() > MOST_SHORTFALL * (1 + ratio);
    }

    private boolean isUnconfirmed(double ratio, int minute) {
        Belief measured = tallies.through(minute).ratio();
        return 1 + measured.mean() + Interval.Z_95 * measured.stddev() > MOST_SHORTFALL * (1 + ratio);
    }

    /** The ratio in use assumes light listening until the tallies show otherwise. The upper end must not. */
    private double unmeasuredRatio(double ratio, int minute) {
        int anchor = anchor(minute);
        if (versions.withholdsGuesses()) {
            return beyondUsed(deviations -> highestOfDay(minute, deviations), ratio);
        }
        return isUnconfirmed(ratio, anchor) && isUnconfirmed(ratio, minute) && !heavyListening.isRuledOut(anchor)
                ? Math.min(MOST_UNMEASURED_RATIO, tallies.highestRatio(anchor))
                : 0;
    }

    /** The same for a part of the day. */
    private double unmeasuredRatio(int since, int minute) {
        return Math.max(
                ofAll == null ? 0 : ofAll.unmeasuredRatio(since, minute),
                answersForItself(minute) ? ownUnmeasuredRatio(since, minute) : 0);
    }

    /** A group's upper ends rest on everyone's tallies, until its own show that it loses more. */
    private boolean answersForItself(int minute) {
        return ofAll == null || (versions.withholdsGuesses() && surplusOverEveryone(minute) > 0);
    }

    /** How far the group's ratio surely lies above everyone's; 0 if it would hardly move an estimate. */
    private double surplusOverEveryone(int minute) {
        if (ofAll == null) {
            return 0;
        }
        double everyones = ofAll.shares(minute).trend.ratio();
        double surplus = tallies.through(anchor(minute)).lowestRatio(HEAVIER) - everyones;
        return surplus > USUAL_SURPLUS * (1 + everyones) ? surplus : 0;
    }

    private double ownUnmeasuredRatio(int since, int minute) {
        double times = Math.min(LATE_OVER_DAY, (minute + 1.0) / Math.max(1, minute - since));
        TallyReader.Sample period = tallies.between(since, minute);
        return beyondUsed(
                deviations -> Math.min(period.highestRatio(deviations), times * highestOfDay(minute, deviations)),
                1 / keptBetween(since, minute).mean() - 1);
    }

    private double highestOfDay(int minute, double deviations) {
        return Math.min(
                tallies.through(anchor(minute)).highestRatio(deviations),
                tallies.through(minute).highestRatio(deviations));
    }

    /** Groups have ratios of their own, so one that everyone's tallies confirm must not raise theirs. */
    private static double beyondUsed(DoubleUnaryOperator highestByDeviations, double used) {
        return 1 + highestByDeviations.applyAsDouble(Interval.Z_95) > CONFIRMED * (1 + used)
                ? Math.min(Math.max(MOST_UNMEASURED_RATIO, 4 * used), highestByDeviations.applyAsDouble(RULED_OUT))
                : 0;
    }

    /** The halves' ratios are read at an anchor, so that their noise does not move large keys every minute. */
    private Rhythm rhythm(int anchor, int minute) {
        Belief early = shareThrough(halfway(anchor), anchor(minute));
        double since = 1 + shares(minute).trend.growth().mean();
        Shares atAnchor = shares(anchor);
        return new Rhythm(
                new Belief(early.mean() / since, early.variance() / square(since)),
                square(calibration.stddev(keyIndex, halfway(anchor))),
                1 / atAnchor.keptLately.mean() - 1 - atAnchor.trend.ratio());
    }

    private Belief shareThrough(int earlier, int minute) {
        Belief usual =
                ofAll == null ? new Belief((earlier + 1.0) / (minute + 1), 0) : ofAll.shareThrough(earlier, minute);
        return new Belief(usual.mean(), usual.variance() + square(EARLY_SHARE_SPREAD))
                .given(tallies.shareThrough(earlier, minute), Trend.TALLY_SURPRISE);
    }

    private Scaling scalingBetween(int since, int minute) {
        Belief kept = keptBetween(since, minute);
        double overflow = tallies.overflow(minute, 1 / day(minute).kept.mean() - 1);
        boolean frozen = day(minute).fallsShort || isFrozen(kept, day(minute).kept);
        return withoutFew(scaling(1 / kept.mean() - 1, kept, overflow, frozen), since, minute)
                .allowing(versions.withholdsGuesses() ? unmeasuredRatio(since, minute) : day(minute).unmeasuredRatio);
    }

    private Belief keptBetween(int since, int minute) {
        return keptShare(
                since, minute, loosened(ofAll == null ? shares(minute).keptLately : ofAll.keptBetween(since, minute)));
    }

    private Belief keptShare(int since, int minute, Belief prior) {
        TallyReader.Sample sample = tallies.between(since, minute);
        Belief kept = prior;
        for (int round = 0; round < ROUNDS; round++) {
            kept = prior.given(sample.keptShare(kept.mean()), Trend.TALLY_SURPRISE)
                    .within(0.001, 1);
        }
        return kept;
    }

    /** Pacing thins evenly, so under it a small share is sound as long as it keeps up with the whole day's. */
    private boolean isFrozen(Belief kept, Belief ofDay) {
        return kept.mean() < LEAST_KEPT_SHARE * (calibration.parameters().caps().selfSet() ? ofDay.mean() : 1);
    }

    /** What a share of counted events says about that of a part of the same listeners, or of the same minutes. */
    private static Belief loosened(Belief kept) {
        return new Belief(kept.mean(), kept.variance() + square(Trend.SPREAD * Math.min(kept.mean(), 1 - kept.mean())));
    }

    private Scaling scalingOf(Belief kept) {
        return scaling(1 / kept.mean() - 1, kept, 0, false);
    }

    /** A key's ratio differs from the one used by the tallies' errors, by its listeners' taste, and by any overflow. */
    private Scaling scaling(double ratio, Belief kept, double overflow, boolean frozen) {
        double reach = Interval.Z_95 * kept.stddev();
        double least = Math.min(ratio, 1 / Math.min(1, kept.mean() + reach) - 1);
        double most = Math.max(ratio, 1 / Math.max(kept.mean() / 3, kept.mean() - reach) - 1);
        double taste = StrictMath.exp(
                Interval.Z_95 * (TASTE_SPREAD + RARE_REFUSALS_SPREAD / StrictMath.pow(1 + ratio, RARITY_POWER)));
        return new Scaling(
                ratio,
                Math.min(ratio, Math.hypot(ratio - least, ratio - ratio / taste)),
                Math.hypot(most - ratio, ratio * (taste - 1 + overflow)),
                ratio,
                0,
                TimingBias.NONE,
                Math.clamp(calibration.parameters().capsOf(keyIndex).perKey(), LEAST_RUN, Caps.MAX_PER_KEY_SPACED),
                frozen || overflow >= MOST_OVERFLOW);
    }
}
