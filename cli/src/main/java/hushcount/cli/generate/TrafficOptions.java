package hushcount.cli.generate;

import static java.util.Objects.requireNonNullElse;

import hushcount.cli.api.Failure;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which events are made. */
final class TrafficOptions {
    private static final Duration DAY = Duration.ofDays(1);
    /** A day of them is about 200 MB. */
    private static final int LISTENERS_IN_A_FILE = 20_000;

    private static final Instant EARLIEST_START = Instant.parse("1980-01-01T00:00:00Z");
    private static final Instant LATEST_START = Instant.parse("2900-01-01T00:00:00Z");

    @Option(
            names = "--shape",
            order = 10,
            paramLabel = "NAME",
            converter = Amounts.ShapeName.class,
            description = "realistic (the default: 50 events a listener and day), casual (24), full-rate (3,240),"
                    + " albums (92, as real histories show), playlists (45), tidewell (2,523, with a spike),"
                    + " fans (60, with artists, labels and new releases), tidewell-fans (the same at 2,523),"
                    + " global (the same at 50, with 150M tracks and a far higher spike),"
                    + " hits and niches (playlists with more and less on popular tracks), light (12),"
                    + " counted (listeners take turns and stay within the caps), or even (the same, for long runs).")
    Shape shape = Shape.REALISTIC;

    @Option(
            names = "--listeners",
            order = 11,
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description =
                    "Listeners a day (default: 40M, or 250M for global, but 20k for a file with no --rate or --schedule).")
    @Nullable
    Double listeners;

    @Option(
            names = "--tracks",
            order = 12,
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description = "About how many tracks there are to choose from (default: the shape's, 1.8M to 150M).")
    @Nullable
    Double tracks;

    @Option(
            names = "--seed",
            order = 13,
            paramLabel = "N",
            description = "Picks the listeners and tracks (default: 1).")
    long seed = 1;

    @Option(
            names = "--rate",
            order = 20,
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description = "Events a second over all producers, such as 40k (default: the listeners' own daily rhythm).")
    @Nullable
    Double rate;

    @Option(
            names = "--duration",
            order = 21,
            paramLabel = "TIME",
            converter = Amounts.Length.class,
            description = "How long the traffic lasts, such as 5m (default: 24h; a file at a set --rate needs it).")
    @Nullable
    Duration duration;

    @Option(
            names = "--schedule",
            order = 22,
            paramLabel = "RATE:TIME,...",
            split = ",",
            hideParamSyntax = true,
            converter = Amounts.Stage.class,
            description = "Rates one after another, such as 1.5M:5m,4.5M:5m, in place of --rate and --duration.")
    @Nullable
    List<Pace.Stage> schedule;

    @Option(
            names = "--start",
            order = 23,
            paramLabel = "TIME",
            description = "The time of the first event. Sending waits for a time that is still ahead. Default: now; a"
                    + " file ends now, or holds yesterday if no length is given.")
    @Nullable
    Instant start;

    @Option(
            names = "--late",
            order = 30,
            paramLabel = "SHARE",
            description = "The share of events that arrive late (default: ${DEFAULT-VALUE}).")
    double late = Quirks.USUAL.lateShare();

    @Option(
            names = "--longest-delay",
            order = 31,
            paramLabel = "TIME",
            converter = Amounts.Length.class,
            description = "How late they can be (default: 50m).")
    Duration longestDelay = Quirks.USUAL.longestDelay();

    @Option(
            names = "--resent",
            order = 32,
            paramLabel = "SHARE",
            description = "The share of events that are copies of a recent one (default: ${DEFAULT-VALUE}).")
    double resent = Quirks.USUAL.resentShare();

    @Option(
            names = "--hot",
            order = 33,
            paramLabel = "SHARE",
            description = "The share of events moved to one single key (default: 0).")
    double hot = Quirks.USUAL.hotShare();

    Traffic forCluster(Instant now) {
        return traffic(shape.listeners(), requireNonNullElse(start, now));
    }

    Traffic forFile(Instant now) {
        if (rate != null && duration == null && schedule == null) {
            throw Failure.misuse("a file at a set --rate needs a --duration, such as 10m");
        }
        Duration length = schedule != null ? new Pace(schedule).length() : duration;
        Instant first = length == null
                ? now.truncatedTo(ChronoUnit.DAYS).minus(DAY)
                : now.truncatedTo(ChronoUnit.SECONDS).minus(length);
        boolean ownRate = rate == null && schedule == null;
        return traffic(ownRate ? LISTENERS_IN_A_FILE : shape.listeners(), requireNonNullElse(start, first));
    }

    private Traffic traffic(int usualListeners, Instant first) {
        if (listeners != null && (listeners < 1 || listeners > 2e9)) {
            throw Failure.misuse("--listeners must be from 1 to 2000M");
        }
        if (first.isBefore(EARLIEST_START) || first.isAfter(LATEST_START)) {
            throw Failure.misuse("--start must be between the years 1980 and 2900");
        }
        if (tracks != null && (tracks < 1000 || tracks > 1e8)) {
            throw Failure.misuse("--tracks must be from 1k to 100M");
        }
        Shape sized = tracks == null ? shape : shape.withTracks((int) Math.round(tracks));
        Model model =
                new Model(sized.withListeners(listeners == null ? usualListeners : (int) Math.round(listeners)), seed);
        return new Traffic(
                model, pace(model, first), new Quirks(late, longestDelay, resent, hot), first.toEpochMilli());
    }

    private Pace pace(Model model, Instant first) {
        if (schedule != null) {
            if (rate != null || duration != null) {
                throw Failure.misuse("--schedule takes the place of --rate and --duration");
            }
            return new Pace(schedule);
        }
        Duration length = requireNonNullElse(duration, DAY);
        return rate != null ? Pace.steady(rate, length) : Pace.natural(model, first.toEpochMilli(), length);
    }
}
