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

    @Option(
            names = "--shape",
            converter = Amounts.ShapeName.class,
            description = "A shape of 'hushcount generate' (default: tidewell).")
    private Shape shape = Shape.TIDEWELL;

    @Option(
            names = "--scale",
            converter = Amounts.Quantity.class,
            description = "The share of the full listeners and tracks.")
    private double scale = 1;

    Traffic traffic() {
        Model model = new Model(shape.scaled(scale), 1);
        long start = MIDNIGHT.toEpochMilli();
        return new Traffic(model, Pace.natural(model, start, Duration.ofMinutes(SPAN.minutes())), Quirks.USUAL, start);
    }

    String describe() {
        return "a day of " + shape.eventsPerListener() + " events a listener, at scale " + scale;
    }
}
