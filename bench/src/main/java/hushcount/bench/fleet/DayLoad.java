package hushcount.bench.fleet;

import hushcount.cli.generate.Amounts;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The options that every machine of a day's run must share. */
final class DayLoad {
    static final Instant MIDNIGHT = Instant.parse("2026-03-05T00:00:00Z");
    static final int DAY_MINUTES = 1440;
    /** The load goes on into the next day, until the first is past the lateness and its listeners are forgotten. */
    static final Span SPAN = new Span(MIDNIGHT, DAY_MINUTES + 70, DAY_MINUTES - 1);

    /** With these, over 40 million listeners have over 2 billion events counted under the default caps. */
    private static final int LISTENERS = 44_000_000;

    private static final double EVENTS_PER_LISTENER = 64;

    @Option(
            names = "--scale",
            converter = Amounts.Quantity.class,
            description = "The share of the full listeners and tracks.")
    private double scale = 1;

    Traffic traffic() {
        Shape usual = Shape.REALISTIC;
        Model model = new Model(
                new Shape(
                        (int) Math.round(scale * LISTENERS),
                        EVENTS_PER_LISTENER,
                        usual.activitySpread(),
                        usual.regions(),
                        (int) Math.round(scale * usual.tracks()),
                        scale * usual.medianRank(),
                        usual.rankSpread(),
                        usual.favouriteShare(),
                        usual.botShare(),
                        usual.turns()),
                1);
        long start = MIDNIGHT.toEpochMilli();
        return new Traffic(model, Pace.natural(model, start, Duration.ofMinutes(SPAN.minutes())), Quirks.USUAL, start);
    }

    String describe() {
        return "a day at scale " + scale;
    }
}
