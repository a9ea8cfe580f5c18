package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.filter.Anchors.MIDNIGHT;

import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.estimate.TallyReader;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Works out everyone's or a group's {@link RepeatLosses}. The tallies do not say which cap refused an event, so whatever no
 * want of points explains is put down to the cap on one key. One per thread.
 */
final class RepeatReader {
    /** Where listeners are not counted, each is taken to have an event counted for each point, but at most this many times the cap on one key. */
    private static final int USUAL_EVENTS_OVER_KEY_CAP = 30;

    /** A group that may lose this much more than everyone, beside their ratio, is taken to be halfway to the heaviest listening. */
    private static final double HEAVIER_RATIO = 0.25;

    /** In standard deviations. A group's counted events are taken this much lower, since noise must not make a hit look small. */
    private static final double CAUTION = 1.5;

    /** What the want of points explains may be too much by this share of itself, and of the counted events. */
    private static final double EXPLAINED_MARGIN = 0.1;

    /** Where no activity is counted, a few listeners could always have had all refusals. At most this share withholds a value. */
    private static final double MOST_OF_FEW = 0.9;

    /** Values leave out at most this share of the refusals. Long before that they are withheld. */
    private static final double MOST_LEFT_OUT = 0.9;

    /** Repeats are common once this share of the counted events was played on keys that their listeners played up to the cap. */
    private static final double COMMON_FILLING = 0.6;

    /** Some minutes' refusals are taken for repeats once the events on such keys come to this share of their counted ones. */
    private static final double TELLING_FILLING = 0.15;

    /** So they are where the activity leaves this share of them unexplained. It always explains too little. */
    private static final double TELLING_UNEXPLAINED = 0.75;

    /** Under a lower cap on one key, to fill it is no sign of repeating. */
    private static final int LEAST_TELLING_CAP = 3;

    /** A run of refusals is taken to be as long as the cap on one key, and at least this. */
    private static final int LEAST_RUN = 4;

    private final Caps caps;
    private final double ratioOfFans;
    private final boolean allowsForUnsampled;
    private final TallyReader tallies;
    private final TrafficReader traffic;
    private final Demand demand;
    private final @Nullable RepeatReader everyone;

    RepeatReader(
            Caps caps,
            double ratioOfFans,
            boolean allowsForUnsampled,
            TallyReader tallies,
            TrafficReader traffic,
            Demand demand,
            @Nullable RepeatReader everyone) {
        this.caps = caps;
        this.ratioOfFans = ratioOfFans;
        this.allowsForUnsampled = allowsForUnsampled;
        this.tallies = tallies;
        this.traffic = traffic;
        this.demand = demand;
        this.everyone = everyone;
    }

    /**
     * The share of the day's refusals that values leave out, as of the last anchor. A few very heavy listeners lost them, and
     * not for want of points, so they were loops on a few keys.
     */
    double shareOfBots(int minute) {
        int anchor = Anchors.through(minute);
        if (everyone != null) {
            return everyone.shareOfBots(anchor);
        }
        if (!demand.isKnown(anchor)) {
            return 0;
        }
        // The activity explains too little, so half as many again as it does are granted to the points.
        double surelyRepeats = 1 - 1.5 * (1 - unexplained(MIDNIGHT, anchor));
        return Math.clamp(Math.min(tallies.through(anchor).shareOfFew(), surelyRepeats), 0, MOST_LEFT_OUT);
    }

    /** For a period that has this ratio of refused to counted events. */
    RepeatLosses between(int since, int minute, double ratio) {
        TallyReader.Sample period = tallies.between(since, minute);
        double doubted = Math.max(period.shareOfFew(), shareOfRepeats(since, minute, ratio));
        double forPoints = everyone == null && demand.isKnown(Anchors.through(minute))
                ? (1 - EXPLAINED_MARGIN) * (1 - doubted) * period.capped()
                        - EXPLAINED_MARGIN * (double) period.counted()
                : 0;
        double bots = shareOfBots(minute);
        boolean common = areCommon(minute);
        double suspected = demand.isKnown(Anchors.through(minute)) ? doubted : Math.min(doubted, MOST_OF_FEW);
        double mostCapped = allowsForUnsampled
                ? period.refused().mean()
                        + DoubtReader.RULED_OUT * period.refused().stddev()
                : period.mostCapped(DoubtReader.RULED_OUT);
        return new RepeatLosses(
                caps.perKey() * counted(minute) / eventsEach(minute),
                ratioOfFans,
                tallies.events(mostCapped - Math.max(0, forPoints)),
                Math.max(0, 1 - (1 - doubted) * borneOut(since) - bots) / (1 - bots),
                common ? 0 : Math.max(0, suspected - bots) / (1 - bots),
                bots / (1 - bots),
                (common ? period.shareOfFew() : suspected) * ratio / (1 + ratio),
                common,
                Math.clamp(caps.perKey(), LEAST_RUN, Caps.MAX_PER_KEY_SPACED));
    }

    private boolean areCommon(int minute) {
        return everyone != null
                ? everyone.areCommon(minute)
                : caps.perKey() >= LEAST_TELLING_CAP
                        && caps.perKey() * tallies.leastFillingShare(Anchors.quietest(minute)) >= COMMON_FILLING;
    }

    /** The share of a period's refusals that the cap on one key may have caused. */
    private double shareOfRepeats(int since, int minute, double ofPeriod) {
        double ratio = traffic.whole(minute).ratio();
        if (ratio == 0 || ofPeriod == 0) {
            return 0;
        }
        // Where activity cannot explain refusals, a few listeners may have lost them in loops.
        double ofFew = Math.min(ratio, tallies.mostRatioOfFew(minute));
        if (!demand.isKnown(Anchors.through(minute))) {
            return Math.min(1, ofFew / (1 + ratio) * (1 + ofPeriod) / ofPeriod);
        }
        if (everyone == null) {
            return Math.max(unexplained(MIDNIGHT, minute), unexplained(Anchors.through(since), minute));
        }
        double shared = Math.min(ratio, everyone.traffic.whole(minute).ratio());
        return (shared * everyone.shareOfRepeats(since, minute, ofPeriod) + Math.min(ratio - shared, ofFew)) / ratio;
    }

    /** The share of everyone's refusals that no want of points explains. */
    private double unexplained(int since, int minute) {
        double refused = refused(minute) - refused(since);
        double forPoints = refusedForPoints(minute) - refusedForPoints(since);
        return refused <= 0 ? 0 : Math.clamp(1 - forPoints / refused, 0, 1);
    }

    /** The share of what the activity explained by this minute that was in fact refused. It is trusted no further from then on. */
    private double borneOut(int minute) {
        if (everyone != null) {
            return everyone.borneOut(minute);
        }
        int anchor = Anchors.through(minute);
        double explained = refusedForPoints(anchor);
        double surelyRefused = (1 - EXPLAINED_MARGIN) * refused(anchor);
        return explained > surelyRefused ? surelyRefused / explained : 1;
    }

    private double refused(int minute) {
        return minute == MIDNIGHT
                ? 0
                : traffic.whole(minute).events().mean() - traffic.whole(minute).counted();
    }

    /** Whether repeats explain most of what everyone lost from the last anchor up to {@code since} until this minute. */
    boolean explainMost(int since, int minute) {
        if (everyone != null) {
            return everyone.explainMost(since, minute);
        }
        int anchor = Anchors.through(since);
        if (demand.isKnown(minute)) {
            return unexplained(anchor, minute) >= TELLING_UNEXPLAINED;
        }
        // Fans may have filled their key in an earlier span, so all of the day's filled keys count.
        double onFilledKeys = caps.perKey() * tallies.leastFillingShare(minute) * (double) tallies.counted(minute);
        return onFilledKeys
                >= TELLING_FILLING * (double) tallies.between(anchor, minute).counted();
    }

    /** The most events that everyone has lost for want of points. The activity explains too little, so it is taken twice over. */
    double mostRefusedForPoints(int minute) {
        if (everyone != null) {
            return everyone.mostRefusedForPoints(minute);
        }
        return demand.isKnown(minute) ? 2 * refusedForPoints(minute) : Double.POSITIVE_INFINITY;
    }

    private double refusedForPoints(int minute) {
        return minute == MIDNIGHT ? 0 : traffic.whole(minute).counted() * demand.ratioForPoints(minute);
    }

    /** The counted events of the day so far, or as many as their noise could hide. */
    private double counted(int minute) {
        TallyReader.Sample day = tallies.through(minute);
        double stddev = Math.sqrt(day.noise());
        return tallies.events(Math.max(
                (double) day.counted() - (everyone == null ? 0 : CAUTION * stddev), 1 + Interval.Z_95 * stddev));
    }

    /** A listener's counted events. The more of a group's may be refused beyond everyone's, the nearer it is to the most. */
    private double eventsEach(int minute) {
        double most = Math.min(caps.points(), USUAL_EVENTS_OVER_KEY_CAP * caps.perKey());
        OptionalDouble listeners = demand.listeners(minute);
        if (listeners.isEmpty()) {
            return most;
        }
        if (everyone == null) {
            return counted(minute) / listeners.getAsDouble();
        }
        double usual = everyone.eventsEach(minute);
        double everyones = everyone.traffic.whole(minute).ratio();
        double surplus = tallies.through(Anchors.quietest(minute)).highestRatio(Interval.Z_95) - everyones;
        double nearer = surplus <= 0 ? 0 : 1 / (1 + (everyones + HEAVIER_RATIO) / surplus);
        return usual + nearer * Math.max(0, most - usual);
    }
}
