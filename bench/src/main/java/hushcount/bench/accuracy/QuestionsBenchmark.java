package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.bench.accuracy.RollupSample.Events;
import hushcount.cli.plan.Forecast;
import hushcount.cli.plan.PlannedDay;
import hushcount.cli.plan.RegionByRegion;
import hushcount.generator.Discography;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.WatchList;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.noise.Publisher;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * How well one configuration answers a label's questions on a heavy day. A sample of listeners goes through the product's caps
 * for a week, and the product's noise is then drawn for keys of each question's size.
 *
 * <p>Bots are sampled apart, since their loops lie on a few keys, which lose nearly all. Every farm of them is sampled, and each draw takes
 * the bots of the next artist or label that has the question's size in the whole audience.
 */
@Command(
        name = "questions",
        description = "Measures the errors of new releases, albums, artists and labels under one configuration.")
public final class QuestionsBenchmark implements Callable<Integer> {
    private static final int DAY = 2;
    private static final int DRAWS = 5000;
    private static final int RELEASE_MINUTE = 300;
    private static final int ARTIST_LISTENERS = 7000;
    private static final int LABEL_TRACKS = 2000;

    /** A farm has twice as many. */
    private static final int BOTS_PER_SAMPLED = 100;

    /** With so many events in the sample's week, a key can stand for itself in the whole audience. A smaller one's losses are mostly chance. */
    private static final int CONVINCING_EVENTS = 700_000;

    /** A giant has over so many events in the week for each listener. */
    private static final double GIANT_EVENTS = 150;

    // The truths of the questions as they were asked. Generated keys of those sizes have more events, and so would hide
    // the noise.
    private static final int ALBUM_FIRST_PLAYS = 19_081;
    private static final int ALBUM_SAVES = 21_957;
    private static final int ARTIST_WEEK = 146_634;

    private static final int LABEL_WEEK = 1_501_012;

    @Option(names = "--config", description = "Settings with hourly or daily rollups by album, artist and label.")
    private Path config = Path.of("examples/tidewell.toml");

    @Option(names = "--listeners", description = "The size of the sample.")
    private int listeners = 30_000;

    @Option(
            names = "--seed",
            description = "Decides the day and the noise. The example's settings were chosen on seed 1.")
    private long seed = 2;

    @Option(
            names = "--region-events",
            description = "The most events of one region for the main key's useful share; 0 leaves it out.")
    private double regionEvents = 1e8;

    @Option(names = "--events-per-listener", description = "Another mean shows what a stale table of kept shares does.")
    private double eventsPerListener = Shape.TIDEWELL_FANS.eventsPerListener();

    @Option(names = "--shape", description = "So does the other taste of fans. The other shapes have no artists.")
    private String shapeName = "tidewell-fans";

    @Override
    public Integer call() throws IOException {
        Settings settings = SettingsToml.parse(Files.readString(config));
        Parameters parameters = settings.watch().addTo(settings.privacy(), "track");
        Shape shape =
                Objects.requireNonNull(Shape.NAMED.get(shapeName), () -> "the shapes are " + Shape.NAMED.keySet());
        Model model = new Model(shape.withEventsPerListener(eventsPerListener), seed);
        Calibration calibration = Calibration.of(parameters);
        int everyone = model.shape().listeners();
        int[] people = new SplittableRandom(seed)
                .ints(0, everyone)
                .filter(listener -> !model.isBot(listener))
                .limit(listeners)
                .toArray();
        List<RollupSample> week = IntStream.range(DAY, DAY + Weeks.DAYS)
                .mapToObj(day -> new RollupSample(model, day, calibration, people))
                .toList();
        RollupSample sample = week.getFirst();
        RollupSample bots = new RollupSample(
                model,
                DAY,
                calibration,
                IntStream.iterate(everyone - 1, model::isBot, bot -> bot - BOTS_PER_SAMPLED)
                        .toArray());
        double scale = (double) everyone / listeners;
        Publisher publisher = new Publisher(new DayPlan(
                0, calibration, new DaySecret(HexFormat.of().toHexDigits(seed).repeat(4))));
        Figures figures = new Figures();
        for (int perHour : new int[] {1000, 3000, 10_000}) {
            figures.put("minutes_at_" + perHour, minutesUntilReadable(publisher, sample, perHour));
        }
        Events firstPlays = Events.sumOf(sample.firstPlays.stream().limit(15));

        figures.put(
                        "album_first_plays",
                        new Question(publisher, sample.watched, RELEASE_MINUTE + 14, 12)
                                .about(ALBUM_FIRST_PLAYS, firstPlays))
                .put(
                        "album_saves",
                        new Question(publisher, sample.albums, RELEASE_MINUTE + RollupSample.MINUTES_OF_SAVES - 1, 1)
                                .about(ALBUM_SAVES, sample.albumSaves));
        double changeOfEvents = eventsPerListener / Shape.TIDEWELL_FANS.eventsPerListener();
        Weeks artists = new Weeks(
                calibration,
                publisher,
                sample.artists,
                week.stream().map(day -> day.byArtist).toList(),
                changeOfEvents);
        Weeks labels = new Weeks(
                calibration,
                publisher,
                sample.labels,
                week.stream().map(day -> day.byLabel).toList(),
                changeOfEvents);
        double giant = GIANT_EVENTS * listeners;
        figures.put(
                        "artist_week",
                        artists.ofSize(ARTIST_WEEK, botsOf(artistsOfThatSize(sample, scale), scale, bots.byArtist)))
                .put(
                        "label_week",
                        labels.ofSize(LABEL_WEEK, botsOf(labelsOfThatSize(sample, model), scale, bots.byLabel)))
                .put("large_artists", artists.ofLargeKeys(CONVINCING_EVENTS, giant, scale))
                .put("giant_artists", artists.ofLargeKeys(giant, Double.POSITIVE_INFINITY, scale))
                .put("large_labels", labels.ofLargeKeys(CONVINCING_EVENTS, giant, scale))
                .put("giant_labels", labels.ofLargeKeys(giant, Double.POSITIVE_INFINITY, scale));
        if (regionEvents > 0) {
            figures.putAll(mainKey(model, parameters));
        }
        figures.print();
        return 0;
    }

    /** A sum of so many published values of a rollup's keys. */
    private record Question(Publisher publisher, int keyIndex, int minute, int values) {
        /** The relative error against the raw truth that nine draws in ten stay within. */
        double error(double truth, double kept) {
            return IntStream.range(0, DRAWS)
                    .mapToDouble(draw -> kept
                            - 1
                            + IntStream.range(0, values)
                                            .mapToDouble(value -> noise(draw * values + value))
                                            .sum()
                                    / truth)
                    .map(Math::abs)
                    .sorted()
                    .toArray()[DRAWS * 9 / 10];
        }

        private double noise(int number) {
            byte[] key = KeyCodec.encode(keyIndex, List.of("k" + number, WatchList.timeOf(RELEASE_MINUTE)));
            return (double) publisher.publish(key, 0, key.length, minute, 0);
        }

        Figures about(double truth, Events events) {
            return new Figures()
                    .put("kept", events.kept())
                    .put("noise", error(truth, 1))
                    .put("error", error(truth, events.kept()));
        }
    }

    /** From then on, every watched minute is within 20% in nine draws of ten. */
    private static int minutesUntilReadable(Publisher publisher, RollupSample sample, int perHour) {
        for (int minutes = WatchList.MINUTES; minutes > 0; minutes--) {
            double kept =
                    Events.sumOf(sample.firstPlays.stream().limit(minutes)).kept();
            if (new Question(publisher, sample.watched, RELEASE_MINUTE + minutes - 1, 1)
                            .error(perHour * minutes / 60.0, kept)
                    > 0.2) {
                return minutes + 1;
            }
        }
        return 1;
    }

    private static List<Weeks.Bots> botsOf(Map<Integer, Events> ofPeople, double scale, Map<Integer, Events> ofBots) {
        return ofPeople.entrySet().stream()
                .map(key -> {
                    Events bots = ofBots.getOrDefault(key.getKey(), new Events());
                    double each =
                            BOTS_PER_SAMPLED / (scale * key.getValue().raw().doubleValue());
                    return new Weeks.Bots(
                            each * bots.raw().doubleValue(),
                            each * bots.counted().doubleValue());
                })
                .toList();
    }

    private static Map<Integer, Events> artistsOfThatSize(RollupSample sample, double scale) {
        Map<Integer, Events> artists = new TreeMap<>(sample.byArtist);
        artists.values().removeIf(artist -> !isAbout(scale * artist.listeners().doubleValue(), ARTIST_LISTENERS));
        return artists;
    }

    private static Map<Integer, Events> labelsOfThatSize(RollupSample sample, Model model) {
        Discography discography = model.discography().orElseThrow();
        Map<Integer, Long> tracks = IntStream.range(0, discography.oldTracks())
                .boxed()
                .collect(Collectors.groupingBy(discography::labelOf, Collectors.counting()));
        Map<Integer, Events> labels = new TreeMap<>(sample.byLabel);
        labels.keySet()
                .removeIf(label -> !isAbout(tracks.getOrDefault(label, 0L).doubleValue(), LABEL_TRACKS));
        return labels;
    }

    private static boolean isAbout(double size, double wanted) {
        return size > wanted / 1.5 && size < wanted * 1.5;
    }

    /** A third day's, with the rollups and with the whole budget. */
    private Figures mainKey(Model model, Parameters parameters) {
        Parameters second = Forecast.dayAfter(model, HeavyDay.EVENTS_FOR_CAPS, CapChooser.firstDay(parameters));
        List<PlannedDay> thirds = Stream.of(second, second.tryRollups(List.of()).orElseThrow())
                .map(each ->
                        RegionByRegion.dayAfter(model.onDay(1), regionEvents, HeavyDay.EVENTS_FOR_CAPS, each, ~seed))
                .toList();
        List<Forecast> days = RegionByRegion.measure(model.onDay(DAY), regionEvents, thirds, seed);
        return new Figures()
                .put("main_key", DayComparison.describe(days.getFirst(), new Figures()))
                .put("main_key_without_rollups", DayComparison.describe(days.getLast(), new Figures()));
    }
}
