package hushcount.cli.plan;

import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.adaptive.CapChooser;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a search for caps. The budget, the keys and the estimates stay as they were given.
 *
 * @param firstDay of self-set caps, for which {@code given} is a day after they have settled
 * @param sweep the last settings tried, by rising points
 */
record Advice(Audience audience, @Nullable Outlook firstDay, Outlook given, Outlook recommended, List<Outlook> sweep) {
    private static final int MOST_POINTS = 64_000;

    private static final int MOST_DAYS_TO_SETTLE = 7;

    /** A smaller gain is within the sample's error, and no reason to change. */
    private static final double WORTHWHILE_GAIN = 1.03;

    private static final double NEXT_TO_NOTHING = 0.0005;
    private static final double TOLERABLE_CAPPED_SHARE = 0.1;

    /** Tries points coarsely, then the other two caps, then points again. */
    static Advice search(Audience audience, Parameters settings, DoubleConsumer done) {
        Parameters first = CapChooser.choose(settings, null, CapChooser.Memory.UNLIMITED);
        Parameters given = settled(audience, first);
        double mean = (double) audience.sample().approximateEvents()
                / audience.sample().listeners();
        int perKey = Math.min(given.caps().perKey(), Caps.MAX_PER_KEY_EXACT);
        List<Outlook> coarse = attempt(
                audience,
                given,
                Stream.concat(
                        Stream.of(given.caps()),
                        DoubleStream.of(0.5, 1, 2, 4, 8).mapToObj(times -> caps(times * mean, perKey, 0))));
        done.accept(0.3);

        int points = best(coarse.subList(1, coarse.size())).caps().points();
        List<Outlook> others = attempt(
                audience,
                given,
                Stream.of(
                                IntStream.of(perKey, 1, 2, 4, 6, 10).mapToObj(each -> caps(points, each, 0)),
                                // More repeats need more points to pay for them.
                                IntStream.of(6, 10, 20).mapToObj(each -> caps(2.0 * points, each, 0)),
                                DoubleStream.of(1, 2).mapToObj(times -> caps(points, perKey, times * points / 24)))
                        .flatMap(caps -> caps));
        done.accept(0.65);

        Caps leader = best(others).caps();
        List<Outlook> sweep = attempt(
                audience,
                given,
                DoubleStream.of(0.125, 0.25, 0.4, 0.6, 0.8, 1, 1.25, 1.6, 2.5)
                        .mapToObj(times -> caps(times * leader.points(), leader.perKey(), times * leader.perHour())));
        Outlook current = coarse.getFirst();
        Outlook best = best(sweep);
        boolean keep = current.keepsMoving() && !isHopeless(best) && current.score() * WORTHWHILE_GAIN >= best.score();
        return new Advice(
                audience,
                first.caps().selfSet() ? Projection.of(audience, List.of(first)).getFirst() : null,
                current,
                keep ? current : best,
                sweep);
    }

    private static Parameters settled(Audience audience, Parameters first) {
        Parameters today = first;
        for (int day = 0; day < MOST_DAYS_TO_SETTLE && today.caps().selfSet(); day++) {
            Parameters next = Trial.dayAfter(today, audience.sample(), audience.scale(), day);
            if (next.equals(today)) {
                break;
            }
            today = next;
        }
        return today;
    }

    boolean isHopeless() {
        return isHopeless(recommended);
    }

    private static boolean isHopeless(Outlook outlook) {
        return outlook.score() < NEXT_TO_NOTHING;
    }

    /** Of the sweep, for a reader of one column alone. */
    Outlook bestFor(ToDoubleFunction<Forecast> share) {
        return best(sweep, outlook -> share.applyAsDouble(outlook.forecast()));
    }

    private static Outlook best(List<Outlook> outlooks) {
        Outlook best = best(outlooks, Outlook::score);
        // Where nothing can be read, only sums are of use, and those need caps that refuse little.
        return isHopeless(best)
                ? best(
                        outlooks,
                        outlook -> -Math.max(
                                TOLERABLE_CAPPED_SHARE, outlook.forecast().cappedShare()))
                : best;
    }

    /** Of equals, the first. */
    private static Outlook best(List<Outlook> outlooks, ToDoubleFunction<Outlook> score) {
        return outlooks.stream()
                .max(Comparator.comparing(Outlook::keepsMoving).thenComparingDouble(score))
                .orElseThrow();
    }

    private static List<Outlook> attempt(Audience audience, Parameters given, Stream<Caps> caps) {
        return Projection.of(audience, caps.distinct().map(given::withCaps).toList());
    }

    private static Caps caps(double points, int perKey, double perHour) {
        return new Caps(
                Math.clamp(rounded(points), 1, MOST_POINTS),
                perKey,
                perHour == 0 ? 0 : Math.clamp(rounded(perHour), 1, Caps.MAX_PER_HOUR),
                Repeats.EXACT);
    }

    /** To two digits. */
    static long rounded(double number) {
        return BigDecimal.valueOf(Math.round(number)).round(new MathContext(2)).longValue();
    }
}
