package hushcount.bench.day;

import hushcount.bench.fleet.Span;
import hushcount.cli.generate.Amounts;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine.Option;

/** The options that every machine of a day's run must share. */
final class DayLoad {
    static final Instant MIDNIGHT = Instant.parse("2026-03-05T00:00:00Z");
    /** Before the first day's plan is frozen, so that it can take the catalogue in. */
    static final String CLOCK_START = "2026-03-04T22:50:00Z";

    static final int DAY_MINUTES = 1440;
    /** The load goes on after the last day, until that is past the lateness and its listeners are forgotten. */
    private static final int MINUTES_AFTER = 70;

    @Option(
            names = "--shape",
            converter = Amounts.ShapeName.class,
            description = "A shape of 'hushcount generate' (default: tidewell-fans).")
    private Shape shape = Shape.TIDEWELL_FANS;

    @Option(
            names = "--scale",
            converter = Amounts.Quantity.class,
            description = "The share of the full listeners and tracks.")
    private double scale = 1;

    @Option(names = "--days", description = "Whole days.")
    private int days = 1;

    @Option(
            names = "--conductor",
            required = true,
            description = "Where the conductor listens for the producers, such as http://driver:7800.")
    private URI conductor = URI.create("");

    @Option(
            names = "--resume",
            paramLabel = "MINUTES",
            description = "Go on with a run that was stopped after so many minutes.")
    private int firstMinute;

    static Span span(int days) {
        return new Span(MIDNIGHT, days * DAY_MINUTES + MINUTES_AFTER, days * DAY_MINUTES - 1);
    }

    Span span() {
        return span(days);
    }

    int days() {
        return days;
    }

    int firstMinute() {
        return firstMinute;
    }

    URI conductor() {
        return conductor;
    }

    Traffic traffic() {
        Model model = new Model(shape.scaled(scale), 1);
        long start = MIDNIGHT.toEpochMilli();
        return new Traffic(
                model, Pace.natural(model, start, Duration.ofMinutes(span().minutes())), Quirks.USUAL, start);
    }

    String describe() {
        return days + " days of " + shape.eventsPerListener() + " events a listener, at scale " + scale;
    }
}
