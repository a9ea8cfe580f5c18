package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.Belief.square;
import static hushcount.privacy.estimate.filter.Anchors.MIDNIGHT;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Belief;
import hushcount.privacy.estimate.TallyReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out everyone's or a group's {@link Doubts}. One per thread. */
final class DoubtReader {
    /**
     * In standard deviations. A small audience's estimates are shown just when noise makes its listening look light, so at
     * the usual 1.96 many of those shown would be too low.
     */
    static final double RULED_OUT = 3;

    /** The same for the most that a whole group can have lost. It needs less margin, since one key seldom loses all of that. */
    private static final double ALL_ON_ONE_KEY = 2.33;

    /** An audience whose counted events may be mere noise is allowed this many times its estimates, which withholds them. */
    private static final double HIGHEST_CEILING = 40;

    /** An audience of heavy listeners has estimates only once they cannot be this many times too low. */
    private static final double HIGHEST_HEAVY_CEILING = 2;

    /** A group that is too small to measure may lose so much that its estimates are this many times too low. */
    private static final double HEAVIEST_GROUP = 2.5;

    /** Or so little that they are this many times too high. */
    private static final double LIGHTEST_GROUP = 1.5;

    /**
     * From version 6 on, such a group's upper ends reach this far, which withholds its keys. A sum is judged as a whole, so it is
     * withheld only if such groups make up most of it.
     */
    private static final double UNMEASURED_GROUP = 4;

    /** A group counts as such if its tallies leave this many times its estimates open. At half of it, 1 listed row in 60 was null. */
    private static final double LEFT_OPEN_IF_UNMEASURED = 8;

    /** Noise of a smaller variance rounds to zero, and hides nothing from even the smallest group's tallies. */
    private static final double NO_NOISE = 0.01;

    /** Below this share of counted events, counts are taken to have stopped following the traffic. */
    private static final double LEAST_KEPT_SHARE = 0.2;

    /** A period is unbounded once its counts have stood still through this share of its events. */
    private static final double MOST_FROZEN = 1.0 / 3;

    /** So it is from this {@link TallyReader#overflow} on. */
    private static final double MOST_OVERFLOW = 0.4;

    private final boolean paced;
    private final boolean withholdsUnmeasured;
    private final TallyReader tallies;
    private final TrafficReader traffic;
    private final Demand demand;
    private final RepeatReader repeats;
    private final @Nullable DoubtReader everyone;

    DoubtReader(
            boolean paced,
            boolean withholdsUnmeasured,
            TallyReader tallies,
            TrafficReader traffic,
            Demand demand,
            RepeatReader repeats,
            @Nullable DoubtReader everyone) {
        this.paced = paced;
        this.withholdsUnmeasured = withholdsUnmeasured;
        this.tallies = tallies;
        this.traffic = traffic;
        this.demand = demand;
        this.repeats = repeats;
        this.everyone = everyone;
    }

    /** The highest ratio that a piece is scaled by. Without pacing, the few events that count beyond it may be any few. */
    double mostRatio() {
        return paced ? Double.POSITIVE_INFINITY : 1 / LEAST_KEPT_SHARE - 1;
    }

    /** For a period with these pieces, which as a whole is scaled by the ratio {@code used}. */
    Doubts between(int since, int minute, List<Traffic> pieces, double used) {
        Traffic day = traffic.whole(minute);
        double ratio = Traffic.ratioOf(pieces);
        // A running total's ratio glides, and so lags behind the day's.
        double ofDay = since == MIDNIGHT ? used / (1 - repeats.shareOfBots(minute)) : day.ratio();
        double lowest = ofDay == 0 ? 0 : Math.clamp(lowestRatio(minute) / ofDay, 0, 1);
        double highest = Math.max(1, (1 + day.highestRatio(Interval.Z_95)) / (1 + ofDay));
        if (since != MIDNIGHT && ratio > 0) {
            double events = Traffic.eventsOf(pieces);
            double down = 0;
            double up = 0;
            for (Traffic piece : pieces) {
                // The pieces' errors cancel in part, since the whole period's tallies have no more noise than one
                // piece's.
                double weight = piece.events().mean() / events / Math.sqrt(pieces.size()) / (1 + piece.ratio());
                down += weight * (piece.ratio() - piece.lowestRatio());
                up += weight * (piece.highestRatio(Interval.Z_95) - piece.ratio());
            }
            lowest = Math.clamp(1 - down * (1 + ratio) / ratio, 0, lowest);
            highest = Math.max(highest, 1 + up);
        }
        double overflow = tallies.overflow(minute, day.ratio());
        highest += overflow * ratio / (1 + ratio);
        double ceiling = Math.max(1, ceiling(minute) * (1 + day.ratio()) / (1 + ofDay));
        double[] unmeasured = unmeasured(minute, pieces);
        for (int i = 0; i < unmeasured.length && since != MIDNIGHT; i++) {
            ceiling = Math.max(ceiling, 1 + unmeasured[i] / (1 + pieces.get(i).ratio()));
        }
        RepeatLosses losses = repeats.between(since, minute, ratio);
        // Where repeats are common, counts stand still because their keys are full, and the refusals lie on those same
        // keys.
        boolean frozen = isFrozen(pieces, day) && !(losses.common() && since == MIDNIGHT);
        Belief refused = tallies.between(since, minute).refused();
        return new Doubts(
                lowest,
                highest,
                ceiling,
                withholdsUnmeasured && everyone != null ? Math.max(ceiling, farthest(minute, ofDay)) : ceiling,
                (1 + overflow) * tallies.events(refused.mean() + ALL_ON_ONE_KEY * refused.stddev()),
                losses,
                overflow >= MOST_OVERFLOW || frozen || (everyone == null ? this : everyone).isUnconfirmed(minute));
    }

    /**
     * By piece of a period that ends at this minute: how much higher its ratio may be for refusals that went unmeasured. Those are
     * the heaviest listeners', who reach the sparse tiers late. So they are taken to grow with the square of the events before.
     */
    double[] unmeasured(int minute, List<Traffic> pieces) {
        double ofDay = ((everyone == null ? this : everyone).ceiling(minute) - 1)
                * (1 + traffic.whole(minute).ratio());
        double all = Traffic.eventsOf(traffic.spans(minute));
        double before = all - Traffic.eventsOf(pieces);
        double[] byPiece = new double[pieces.size()];
        for (int i = 0; i < byPiece.length; i++) {
            double events = pieces.get(i).events().mean();
            byPiece[i] = Math.max(0, ofDay) * 3 * square((before + events / 2) / all);
            before += events;
        }
        return byPiece;
    }

    /** What was expected of the day's ratio is no proof of it. So the lower end rests on the tallies, or on the activity. */
    private double lowestRatio(int minute) {
        Traffic day = traffic.whole(minute);
        double deviations = everyone == null ? Interval.Z_95 : RULED_OUT;
        double proven = Math.max(
                tallies.through(minute).lowestRatio(deviations),
                tallies.through(Anchors.quietest(minute)).lowestRatio(deviations));
        double usual = everyone == null
                ? traffic.explainedRatio(minute)
                : (1 + Math.min(day.ratio(), everyone.lowestRatio(minute))) / LIGHTEST_GROUP - 1;
        return Math.min(day.lowestRatio(), Math.max(proven, usual));
    }

    /** How many times their estimate the raw events of the day so far may be. */
    private double ceiling(int minute) {
        double deviations = everyone == null ? RULED_OUT : Interval.Z_95;
        TallyReader.Sample day = tallies.through(minute);
        double used = 1 + traffic.whole(minute).ratio();
        double highest = Math.min(
                day.highestRatio(deviations),
                tallies.through(Anchors.quietest(minute)).highestRatio(deviations));
        double most = everyone == null
                ? HIGHEST_CEILING
                : Math.max(HEAVIEST_GROUP * Math.max(1, (1 + day.lowestRatio(1)) / used), everyone.ceiling(minute));
        return Math.min((1 + highest) / used, most);
    }

    /**
     * The same for a group, if nothing is expected of its listeners. A few hundred who play all day leave next to no trace in its
     * tallies, so only a group with some thousands can rule them out. What would not withhold a value is left to the ceiling.
     */
    private double farthest(int minute, double ratioInUse) {
        if (tallies.through(minute).noise() < NO_NOISE) {
            return 1;
        }
        double highest = Math.min(tallies.highestRatio(minute), tallies.highestRatio(Anchors.quietest(minute)));
        return (1 + highest) / (1 + ratioInUse) > LEFT_OPEN_IF_UNMEASURED ? UNMEASURED_GROUP : 1;
    }

    /** Where listening is known to be heavy, much may hide in the sparse tiers, so the tallies must leave less open. */
    private boolean isUnconfirmed(int minute) {
        return demand.isHeavy(minute) && ceiling(minute) > HIGHEST_HEAVY_CEILING;
    }

    /** Pacing thins evenly, so under it a small share is sound as long as it keeps up with the whole day's. */
    private boolean isFrozen(List<Traffic> pieces, Traffic day) {
        double least = LEAST_KEPT_SHARE * (paced ? day.kept().mean() : 1);
        List<Traffic> frozen =
                pieces.stream().filter(piece -> piece.kept().mean() < least).toList();
        return Traffic.eventsOf(frozen) > MOST_FROZEN * Traffic.eventsOf(pieces);
    }
}
