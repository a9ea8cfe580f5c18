package hushcount.bench.fleet;

import hushcount.cli.generate.Amounts;
import hushcount.generator.EvenTurns;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.privacy.Caps;
import hushcount.privacy.Repeats;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that every machine of a fleet run must share. */
final class FleetLoad {
    /** After the schedule's end, a backlog may still be sent for this long. */
    static final Duration CATCH_UP = Duration.ofSeconds(15);
    /** After the schedule's end, verdicts are awaited for this long at most. One that is missing loosens the check of counts. */
    static final Duration DRAIN = Duration.ofMinutes(10);

    @Option(
            names = "--schedule",
            required = true,
            split = ",",
            paramLabel = "RATE:TIME",
            converter = Amounts.Stage.class,
            description = "The rates of all producers together, such as 1.5M:5m,4.5M:5m.")
    private List<Pace.Stage> schedule = new ArrayList<>();

    @Option(names = "--listeners", converter = Amounts.Quantity.class, description = "They share the events evenly.")
    private double listeners = 40e6;

    @Option(
            names = "--tracks",
            converter = Amounts.Quantity.class,
            description = "Fewer leave more memory to listeners.")
    private double tracks = Shape.EVEN.tracks();

    @Option(names = "--late", description = "The share of events that are 1 to 50 minutes old.")
    private double late = 0.1;

    @Option(names = "--hot", description = "The share of events on one key.")
    private double hot = 0.3333;

    /** The start is the seed too, so that runs on one cluster share no listener and no key. */
    Traffic traffic(Instant start) {
        return new Traffic(
                model(start.getEpochSecond()),
                new Pace(schedule),
                new Quirks(late, Quirks.USUAL.longestDelay(), 0, hot),
                start.toEpochMilli());
    }

    private Model model(long seed) {
        Shape shape = Shape.EVEN
                .withListeners(Math.toIntExact(Math.round(listeners)))
                .withTracks(Math.toIntExact(Math.round(tracks)));
        return new Model(shape, seed);
    }

    Span span(Instant start) {
        return Span.covering(start, start.plus(new Pace(schedule).length()));
    }

    String describe(Instant start) {
        return "%s from %s, %.0f listeners, %.0f tracks, %s late, %s hot"
                .formatted(schedule, start, listeners, tracks, late, hot);
    }

    /** The default caps, raised just enough for every event to count. */
    Caps caps() {
        long events = new EvenTurns(model(0)).mostPerListener(new Pace(schedule).events());
        // One more, since the ledger may take another key for the same one.
        int repeats = (int) Math.ceil(events * hot) + 1;
        int points = Math.toIntExact((long) repeats * repeats + events - repeats);
        return new Caps(
                Math.max(points, Caps.DEFAULT.points()),
                Math.max(repeats, Caps.DEFAULT.perKey()),
                0,
                repeats <= Caps.MAX_PER_KEY_SPACED ? Repeats.SPACED : Repeats.SQUARED);
    }
}
