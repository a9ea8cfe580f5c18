package hushcount.privacy.estimate.filter;

import static hushcount.privacy.Tree.ANCHOR_SPAN;
import static hushcount.privacy.estimate.Belief.square;
import static hushcount.privacy.estimate.filter.Anchors.MIDNIGHT;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Belief;
import hushcount.privacy.estimate.TallyReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Works out everyone's or a group's {@link Traffic} in each span, from its noisy tallies. One per thread.
 *
 * <p>The tallies of one span have as much noise as those of the whole day. So the day is read first, and then halved again and
 * again, as the tree halves it. Each half is expected to be like the whole that it came from, and moves away from that as far as
 * its own tallies can be trusted. A large audience so gets each span's own figures, and a small one a smooth day.
 */
final class TrafficReader {
    /** How far a tally must be from what was expected, in standard deviations, to overrule that. */
    private static final double SURPRISE = 3;

    /** The same within the span that has not ended, where a false alarm would move a whole group for a minute. */
    private static final double PRESENT_SURPRISE = 4;

    /** How far the events of a part are expected to be from their usual share of the whole, relative to that. */
    private static final double PACE_SPREAD = 0.4;

    /** The same for the present minutes against the last span. It is tight, since their noise would make large keys swing. */
    private static final double PRESENT_PACE_SPREAD = 0.03;

    /** How far the lesser of the kept and the refused share is expected to differ between neighbouring minutes, relative to itself. */
    private static final double NEAR_SPREAD = 0.15;

    /** And between a day's halves, or between a group and everyone. */
    private static final double FAR_SPREAD = 0.5;

    /** How far everyone's kept share is expected to be from what the activity explains. */
    private static final double UNEXPLAINED_SPREAD = 0.08;

    /** Ratios below this are mostly noise, and count as alike. */
    private static final double SLIGHT_RATIO = 0.01;

    /** A measured share's variance depends on the share. It settles in so many rounds. */
    private static final int ROUNDS = 3;

    private final TallyReader tallies;
    private final IntToDoubleFunction explainedRatio;
    private final @Nullable TrafficReader everyone;
    private final Map<Integer, List<Traffic>> byAnchor = new HashMap<>();
    private final Map<Integer, Traffic> presents = new HashMap<>();
    private final Map<Integer, Traffic> wholes = new HashMap<>();

    /**
     * @param explainedRatio by anchor, what everyone's ratio is expected to be before any tally is read
     * @param everyone null if these are everyone's tallies
     */
    TrafficReader(TallyReader tallies, IntToDoubleFunction explainedRatio, @Nullable TrafficReader everyone) {
        this.tallies = tallies;
        this.explainedRatio = explainedRatio;
        this.everyone = everyone;
    }

    /** What everyone's ratio is expected to be before any tally is read. */
    double explainedRatio(int minute) {
        return explainedRatio.applyAsDouble(Anchors.through(minute));
    }

    /** The day so far as a whole. */
    Traffic whole(int minute) {
        return wholes.computeIfAbsent(minute, this::readWhole);
    }

    private Traffic readWhole(int minute) {
        Belief kept = everyone == null
                ? new Belief(1 / (1 + explainedRatio(minute)), square(UNEXPLAINED_SPREAD))
                : loosened(everyone.whole(minute).kept(), FAR_SPREAD);
        // The sparse tiers' noise can hide from the sum what the first one shows clearly.
        double most = Math.min(kept.mean(), 1 / (1 + tallies.leastRatio(minute, SURPRISE)));
        kept = new Belief(most, kept.variance() + square(kept.mean() - most));
        TallyReader.Sample sample = tallies.through(minute);
        Belief events = eventsOf(sample);
        Belief measured = keptShare(kept, sample, SURPRISE);
        return new Traffic(atLeastCounted(events, sample, 1), most == 1 ? unlessNoise(measured, sample) : measured);
    }

    /** Where nothing else speaks of refusals, the caps may well refuse none. Tallies that noise can explain then add nothing. */
    private static Belief unlessNoise(Belief kept, TallyReader.Sample sample) {
        Belief refused = new Belief(sample.refused().mean(), sample.noise() * sample.cappedNoiseFactor());
        double believed = refused.mean() == 0
                ? 0
                : new Belief(0, 0).given(refused, Interval.Z_95).mean() / refused.mean();
        double mean = 1 - believed * (1 - kept.mean());
        return new Belief(mean, kept.variance() + square(mean - kept.mean()));
    }

    /** For each span of the day so far. The last may be a part of one. */
    List<Traffic> spans(int minute) {
        int anchor = Anchors.through(minute);
        List<Traffic> ended = anchor == MIDNIGHT ? List.of() : byAnchor.computeIfAbsent(anchor, this::halved);
        if (anchor == minute) {
            return ended;
        }
        List<Traffic> spans = new ArrayList<>(ended);
        spans.add(present(minute));
        return spans;
    }

    /** The minutes since the last anchor before this one. They are expected to go on like the span that ended there. */
    Traffic present(int minute) {
        return presents.computeIfAbsent(minute, this::readPresent);
    }

    private Traffic readPresent(int minute) {
        int anchor = Anchors.through(minute - 1);
        List<Traffic> ended = spans(anchor);
        TallyReader.Sample sample = tallies.between(anchor, minute);
        Belief events = ended.isEmpty()
                ? whole(minute).events()
                : atLeastCounted(
                        expectedSince(anchor, minute).given(eventsOf(sample), PRESENT_SURPRISE),
                        sample,
                        Scales.LEAST_COUNTED);
        Belief usual = loosened(keptSince(anchor, minute), NEAR_SPREAD);
        // Where the counted events have stopped, the listeners are taken to have stopped too, unless clearly more were
        // refused.
        double mostCounted = counted(sample, PRESENT_SURPRISE);
        double usuallyRefused = (1 - usual.mean()) * events.mean();
        double moreRefused = clearlyMoreRefused(sample, usuallyRefused);
        double mostEvents = mostCounted + usuallyRefused + moreRefused;
        // A fresh share every minute would make large keys jump, so it is followed only if it clearly differs.
        double kept = Math.max(
                keptShare(new Belief(usual.mean(), 0), sample, PRESENT_SURPRISE).mean(),
                moreRefused > 0 ? 0 : Math.min(usual.mean(), mostCounted / mostEvents));
        Belief best = keptShare(usual, sample, SURPRISE);
        return new Traffic(
                events.within(0, mostEvents), new Belief(kept, best.variance() + square(best.mean() - kept)));
    }

    /** How many more events than expected may have been refused; 0 unless the sample clearly has more. */
    private double clearlyMoreRefused(TallyReader.Sample sample, double expected) {
        double more = tallies.events(sample.refused().mean()) - expected;
        double margin = PRESENT_SURPRISE * tallies.events(sample.refused().stddev());
        return more > margin ? more + margin : 0;
    }

    /** A sample's counted events, moved by so many standard deviations. */
    private double counted(TallyReader.Sample sample, double deviations) {
        double counted = Math.max(1, sample.counted());
        return tallies.events(counted + deviations * Math.sqrt(sample.noise() + counted));
    }

    private Belief expectedSince(int anchor, int minute) {
        Belief last = spans(anchor).getLast().events();
        double pace = everyone == null
                ? (double) (minute - anchor) / ANCHOR_SPAN
                : everyone.present(minute).events().mean()
                        / everyone.spans(anchor).getLast().events().mean();
        return new Belief(pace * last.mean(), square(pace * PRESENT_PACE_SPREAD * last.mean()));
    }

    /** The share of the last span. A group's moves from there as everyone's has. */
    private Belief keptSince(int anchor, int minute) {
        if (anchor == MIDNIGHT) {
            return everyone == null
                    ? new Belief(1, square(UNEXPLAINED_SPREAD))
                    : everyone.present(minute).kept();
        }
        Belief last = spans(anchor).getLast().kept();
        double times = everyone == null
                ? 1
                : (1 + everyone.spans(anchor).getLast().ratio())
                        / (1 + everyone.present(minute).ratio());
        return new Belief(times * last.mean(), square(times) * last.variance()).within(0, 1);
    }

    /** For each piece of a period, as {@link Anchors#cuts} divides it. A part of a span is like that span, unless its tallies differ. */
    List<Traffic> pieces(int[] cuts) {
        List<Traffic> spans = spans(cuts[cuts.length - 1]);
        List<Traffic> pieces = new ArrayList<>(spans.subList(spans.size() - (cuts.length - 1), spans.size()));
        int start = Anchors.through(cuts[0]);
        if (start < cuts[0]) {
            Traffic span = pieces.getFirst();
            double part = (double) (cuts[1] - cuts[0]) / (cuts[1] - start);
            TallyReader.Sample sample = tallies.between(cuts[0], cuts[1]);
            pieces.set(0, new Traffic(eventsOf(span, part, sample), keptShare(span, 1, NEAR_SPREAD, sample)));
        }
        return pieces;
    }

    private List<Traffic> halved(int anchor) {
        Traffic[] spans = new Traffic[(anchor + 1) / ANCHOR_SPAN];
        List<Traffic> usual = everyone == null ? null : everyone.spans(anchor);
        if (usual != null && tallies.isEmpty(anchor)) {
            resemble(whole(anchor), 0, spans.length, usual, spans);
        } else {
            halve(whole(anchor), 0, spans.length, 0, usual, spans);
        }
        return Arrays.asList(spans);
    }

    /**
     * Fills in the spans from one index up to another.
     *
     * @param before the events of all earlier spans
     */
    private void halve(Traffic whole, int from, int to, double before, @Nullable List<Traffic> usual, Traffic[] spans) {
        if (to - from == 1) {
            spans[from] = whole;
            return;
        }
        double all = whole.events().mean();
        if (usual != null && all < tallies.events(tallies.scale())) {
            resemble(whole, from, to, usual, spans);
            return;
        }
        int middle = from + Integer.highestOneBit(to - from - 1);
        TallyReader.Sample earlySample = tallies.between(endBefore(from), endBefore(middle));
        TallyReader.Sample lateSample = tallies.between(endBefore(middle), endBefore(to));
        double part = usual == null
                ? (double) (middle - from) / (to - from)
                : Traffic.eventsOf(usual.subList(from, middle)) / Traffic.eventsOf(usual.subList(from, to));
        Belief early = eventsOf(whole, part, earlySample);
        Belief late = eventsOf(whole, 1 - part, lateSample);
        double toFit = all / (early.mean() + late.mean());
        early = new Belief(toFit * early.mean(), early.variance());
        late = new Belief(toFit * late.mean(), late.variance());

        // Listeners run out of points, so a ratio usually grows in step with the events that came before.
        double atMiddle = before + all / 2;
        double earlyTimes = usual == null
                ? (before + early.mean() / 2) / atMiddle
                : times(usual.subList(from, middle), usual.subList(from, to));
        double lateTimes = usual == null
                ? (before + all - late.mean() / 2) / atMiddle
                : times(usual.subList(middle, to), usual.subList(from, to));
        double spread = NEAR_SPREAD + (FAR_SPREAD - NEAR_SPREAD) * all / (before + all);
        Traffic first = new Traffic(early, keptShare(whole, earlyTimes, spread, earlySample));
        Traffic second = new Traffic(late, keptShare(whole, lateTimes, spread, lateSample));
        halve(first, from, middle, before, usual, spans);
        halve(second, middle, to, before + early.mean(), usual, spans);
    }

    /** Spans that together have far fewer events than their tallies have noise are taken to be like everyone's. */
    private static void resemble(Traffic whole, int from, int to, List<Traffic> usual, Traffic[] spans) {
        double events = Traffic.eventsOf(usual.subList(from, to));
        double ratio = Traffic.ratioOf(usual.subList(from, to));
        for (int i = from; i < to; i++) {
            double part = usual.get(i).events().mean() / events;
            spans[i] = new Traffic(
                    new Belief(
                            part * whole.events().mean(),
                            square(part) * whole.events().variance()),
                    loosened(whole.keptAt(times(usual.get(i).ratio(), ratio)), FAR_SPREAD));
        }
    }

    /** Of some of a whole's minutes, which are expected to have this part of its events. */
    private Belief eventsOf(Traffic whole, double part, TallyReader.Sample sample) {
        double all = whole.events().mean();
        Belief expected = new Belief(
                part * all, square(part) * whole.events().variance() + square(PACE_SPREAD * part * (1 - part) * all));
        return atLeastCounted(expected.given(eventsOf(sample), SURPRISE), sample, 1);
    }

    /** Under few points, the noise of the refused events can hide from the sum a burst that the counted ones show clearly. */
    private Belief atLeastCounted(Belief events, TallyReader.Sample sample, double least) {
        return events.within(Math.max(least, counted(sample, -PRESENT_SURPRISE)), Double.POSITIVE_INFINITY);
    }

    /** Of some of a whole's minutes, which are expected to have so many times its ratio. */
    private static Belief keptShare(Traffic whole, double timesTheRatio, double spread, TallyReader.Sample sample) {
        return keptShare(loosened(whole.keptAt(timesTheRatio), spread), sample, SURPRISE);
    }

    private Belief eventsOf(TallyReader.Sample sample) {
        double variance = sample.noise() * (1 + sample.cappedNoiseFactor())
                + Math.max(0, sample.counted())
                + sample.cappedChance();
        return new Belief(tallies.events(sample.events()), square(tallies.events(1)) * variance);
    }

    private static double times(List<Traffic> part, List<Traffic> whole) {
        return times(Traffic.ratioOf(part), Traffic.ratioOf(whole));
    }

    private static double times(double ratio, double other) {
        return (ratio + SLIGHT_RATIO) / (other + SLIGHT_RATIO);
    }

    private static int endBefore(int span) {
        return Anchors.endOf(span - 1);
    }

    private static Belief keptShare(Belief prior, TallyReader.Sample sample, double surprise) {
        Belief measured = sample.keptShare(prior.mean());
        Belief kept = Double.isInfinite(measured.variance()) ? prior : measured.within(0, 1);
        for (int round = 0; round < ROUNDS; round++) {
            kept = prior.given(sample.keptShare(kept.mean()), surprise).within(0, 1);
        }
        return kept;
    }

    /** What a kept share says about that of a part of the same listeners, or of the same minutes. */
    private static Belief loosened(Belief kept, double spread) {
        return new Belief(kept.mean(), kept.variance() + square(spread * Math.min(kept.mean(), 1 - kept.mean())));
    }
}
