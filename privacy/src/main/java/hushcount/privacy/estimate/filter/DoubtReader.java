package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.filter.Anchors.MIDNIGHT;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.estimate.HeavyListening;
import hushcount.privacy.estimate.TallyReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** Works out everyone's or a group's {@link Doubts}, from its tallies and from the day's activity. One per thread. */
final class DoubtReader {
    /**
     * In standard deviations. A small audience's estimates are shown just when noise makes its listening look light, so at
     * the usual 1.96 many of those shown would be too low.
     */
    private static final double RULED_OUT = 3;

    /** An audience whose counted events may be mere noise is allowed this many times its estimate, which withholds that. */
    private static final double HIGHEST_CEILING = 40;

    /** A group that is too small to measure is taken to lose at most so much that its estimates are this many times too low. */
    private static final double HEAVIEST_GROUP = 2.5;

    /** And so little that they are this many times too high. */
    private static final double LIGHTEST_GROUP = 1.5;

    /** Below this share of counted events, counts are taken to have stopped following the traffic. */
    private static final double LEAST_KEPT_SHARE = 0.2;

    /** A period is unbounded once its counts have stood still through this share of its events. */
    private static final double MOST_FROZEN = 1.0 / 3;

    /** So it is from this {@link TallyReader#overflow} on. */
    private static final double MOST_OVERFLOW = 0.4;

    /** A run of refusals is taken to be as long as the cap on one key, and at least this. */
    private static final int LEAST_RUN = 4;

    /** Where listeners are not counted, each is taken to have an event counted for each point, but at most this many times the cap on one key. */
    private static final int USUAL_EVENTS_OVER_KEY_CAP = 30;

    private final Calibration calibration;
    private final Caps caps;
    private final int keyIndex;
    private final TallyReader tallies;
    private final TrafficReader traffic;
    private final HeavyListening activity;
    private final @Nullable DoubtReader everyone;
    private final Map<Integer, Double> ratiosForPoints = new HashMap<>();

    DoubtReader(
            Calibration calibration,
            int keyIndex,
            TallyReader tallies,
            HeavyListening activity,
            @Nullable DoubtReader everyone) {
        this.calibration = calibration;
        caps = calibration.parameters().capsOf(keyIndex);
        this.keyIndex = keyIndex;
        this.tallies = tallies;
        this.activity = activity;
        this.everyone = everyone;
        traffic = new TrafficReader(
                tallies,
                minute -> calibration.preferredKeys() == null ? ratioForPoints(Anchors.through(minute)) : 0,
                everyone == null ? null : everyone.traffic);
    }

    TrafficReader traffic() {
        return traffic;
    }

    /** The share of the refusals up to an anchor that values leave out: a few very heavy listeners lost them, and not for want of points. */
    double shareOfBots(int anchor) {
        if (everyone != null) {
            return everyone.shareOfBots(anchor);
        }
        if (!knowsPoints(anchor) || NOBOTS) {
            return 0;
        }
        return Math.min(MOST_LEFT_OUT, Math.min(tallies.through(anchor).shareOfFew(), unexplained(MIDNIGHT, anchor)));
    }

    private static final double MOST_LEFT_OUT = 0.9;
 static boolean NOBOTS;

    /** The highest ratio that a piece is scaled by. Under fixed caps, the few events that count beyond it may be any few. */
    double mostRatio() {
        return calibration.parameters().caps().selfSet() ? Double.POSITIVE_INFINITY : 1 / LEAST_KEPT_SHARE - 1;
    }

    /** For a period with these pieces, which is scaled by this ratio as a whole. */
    Doubts between(int since, int minute, List<Traffic> pieces, double used) {
        Traffic day = traffic.whole(minute);
        double ratio = TrafficReader.ratioOf(pieces);
        // A running total's ratio glides, and so lags behind the day's.
        double ofDay = 1 + (since == MIDNIGHT ? used / (1 - shareOfBots(Anchors.through(minute))) : day.ratio());
        double lowest = ofDay == 1 ? 1 : Math.clamp(lowestRatio(minute) / (ofDay - 1), 0, 1);
        double highest = Math.max(1, (1 + day.highestRatio(Interval.Z_95)) / ofDay);
        double overflow = tallies.overflow(minute, day.ratio());
        if (since != MIDNIGHT) {
            double events = TrafficReader.eventsOf(pieces);
            double down = 0;
            double up = 0;
            for (Traffic piece : pieces) {
                down += piece.events().mean() / events * (1 + piece.lowestRatio()) / (1 + piece.ratio());
                up += piece.events().mean() / events * (1 + piece.highestRatio(Interval.Z_95)) / (1 + piece.ratio());
            }
            // The pieces' errors cancel in part, since the tallies of the whole period have no more noise than one piece's.
            double cancelling = Math.sqrt(pieces.size());
            lowest = Math.clamp(1 - (1 - down) / cancelling * (1 + 1 / Math.max(Double.MIN_NORMAL, ratio)), 0, lowest);
            highest = Math.max(highest, 1 + (up - 1) / cancelling);
        }
        highest += overflow * ratio / (1 + ratio);
        return new Doubts(
                lowest,
                highest,
                Math.max(1, ceiling(minute) * (1 + day.ratio()) / ofDay),
                day.ratio(),
                (Math.max(highest, (everyone == null ? this : everyone).ceiling(minute)) - 1) * (1 + day.ratio()),
                repeats(since, minute, ratio),
                overflow >= MOST_OVERFLOW || isFrozen(pieces, day),
                Math.clamp(caps.perKey(), LEAST_RUN, Caps.MAX_PER_KEY_SPACED));
    }

    private double lowestRatio(int minute) {
        double ratio = traffic.whole(minute).ratio();
        double proven = Math.max(
                tallies.through(minute).lowestRatio(everyone == null ? Interval.Z_95 : RULED_OUT),
                lastAnchor(minute).lowestRatio(everyone == null ? Interval.Z_95 : RULED_OUT));
        double usual = everyone == null
                ? ratioForPoints(Anchors.through(minute))
                : (1 + Math.min(ratio, everyone.lowestRatio(minute))) / LIGHTEST_GROUP - 1;
        return Math.min(traffic.whole(minute).lowestRatio(), Math.max(proven, usual));
    }

    /** How many times its estimate the raw events of the day so far may be. */
    private double ceiling(int minute) {
        double deviations = everyone == null ? RULED_OUT : Interval.Z_95;
        double open = (1
                        + Math.min(
                                tallies.through(minute).highestRatio(deviations),
                                lastAnchor(minute).highestRatio(deviations)))
                / (1 + traffic.whole(minute).ratio());
        return Math.min(open, everyone == null ? HIGHEST_CEILING : Math.max(HEAVIEST_GROUP * Math.max(1, (1 + tallies.through(minute).lowestRatio(1)) / (1 + traffic.whole(minute).ratio())), everyone.ceiling(minute)));
    }

    /** The day through its last anchor has less noise than the day so far. */
    private TallyReader.Sample lastAnchor(int minute) {
        int anchor = Anchors.through(minute);
        return tallies.through(anchor == MIDNIGHT ? minute : anchor);
    }

    /** Pacing thins evenly, so under it a small share is sound as long as it keeps up with the whole day's. */
    private boolean isFrozen(List<Traffic> pieces, Traffic day) {
        double least = LEAST_KEPT_SHARE * (calibration.parameters().caps().selfSet() ? day.kept().mean() : 1);
        List<Traffic> frozen =
                pieces.stream().filter(piece -> piece.kept().mean() < least).toList();
        return TrafficReader.eventsOf(frozen) > MOST_FROZEN * TrafficReader.eventsOf(pieces);
    }

    private RepeatLosses repeats(int since, int minute, double ratio) {
        TallyReader.Sample period = tallies.between(since, minute);
        TallyReader.Sample day = tallies.through(minute);
        double counted = tallies.events(Math.max((double) day.counted() - (everyone == null ? 0 : 1.5) * Math.sqrt(day.noise()), 1 + Interval.Z_95 * Math.sqrt(day.noise())));
        double doubted = Math.max(period.shareOfFew(), shareOfRepeats(since, minute, ratio));
        double bots = shareOfBots(Anchors.through(minute));
        return new RepeatLosses(
                caps.perKey() * counted / eventsEach(minute),
                tallies.events(period.mostCapped(RULED_OUT))
 - (everyone == null ? Math.max(0, tallies.events(0.9 * (1 - doubted) * period.capped() - 0.1 * period.counted())) * (knowsPoints(Anchors.through(minute)) ? 1 : 0) : 0),
                Math.max(0, doubted - bots) / (1 - bots),
                bots / (1 - bots),
                doubted * ratio / (1 + ratio));
    }

    /** The share of the refusals that the cap on one key may have caused. */
    private double shareOfRepeats(int since, int minute, double ofPeriod) {
        int anchor = Anchors.through(minute);
        double ratio = traffic.whole(minute).ratio();
        if (ratio == 0) {
            return 0;
        }
        // Where activity cannot explain refusals, a few listeners may have lost them in loops.
        double ofFew = Math.min(ratio, tallies.mostRatioOfFew(minute));
        if (!knowsPoints(anchor)) {
            return Math.min(1, ofFew / (1 + ratio) * (1 + 1 / Math.max(Double.MIN_NORMAL, ofPeriod)));
        }
        if (everyone == null) {
            return Math.max(unexplained(MIDNIGHT, minute), since == MIDNIGHT ? 0 : unexplained(Anchors.through(since), minute));
        }
        double everyones = Math.min(ratio, everyone.traffic.whole(minute).ratio());
        return (everyones * everyone.shareOfRepeats(since, minute, ofPeriod) + Math.min(ratio - everyones, ofFew)) / ratio;
    }

    /** The share of everyone's refusals that no want of points explains. */
    private double unexplained(int since, int minute) {
        double refused = refused(minute) - refused(since);
        double forPoints = refusedForPoints(minute) - refusedForPoints(since);
        return refused <= 0 ? 0 : Math.clamp(1 - forPoints / refused, 0, 1);
    }

    private double refused(int minute) {
        return minute == MIDNIGHT ? 0 : traffic.whole(minute).events().mean() - traffic.whole(minute).counted();
    }

    private double refusedForPoints(int minute) {
        return minute == MIDNIGHT ? 0 : traffic.whole(minute).counted() * ratioForPoints(minute);
    }

    /** Activity is counted under self-set caps, for the main key. */
    private boolean knowsPoints(int minute) {
        return keyIndex == 0 && minute != MIDNIGHT && activity.listeners(minute).isPresent();
    }

    private double ratioForPoints(int minute) {
        return ratiosForPoints.computeIfAbsent(minute, _ -> knowsPoints(minute) ? activity.ratioForPoints(minute) : 0);
    }

    /** A listener's counted events. The more of a group's may be refused beyond everyone's, the nearer it is to the most. */
    private double eventsEach(int minute) {
        double most = Math.min(caps.points(), USUAL_EVENTS_OVER_KEY_CAP * caps.perKey());
        OptionalDouble listeners = activity.listeners(minute);
        if (listeners.isEmpty()) {
            return most;
        }
        if (everyone == null) {
            TallyReader.Sample day = tallies.through(minute);
            return tallies.events(Math.max((double) day.counted(), 1 + Interval.Z_95 * Math.sqrt(day.noise())))
                    / listeners.getAsDouble();
        }
        double usual = everyone.eventsEach(minute);
        double everyones = everyone.traffic.whole(minute).ratio();
        double surplus = lastAnchor(minute).highestRatio(Interval.Z_95) - everyones;
        double nearer = surplus <= 0 ? 0 : 1 / (1 + (everyones + 0.25) / surplus);
        return usual + nearer * Math.max(0, most - usual);
    }
}
