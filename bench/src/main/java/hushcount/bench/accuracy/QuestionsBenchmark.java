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
import hushcount.privacy.CapChooser;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tree;
import hushcount.privacy.WatchList;
import hushcount.privacy.noise.Publisher;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * How well one configuration answers a label's questions on a heavy day. A sample of listeners gives the share of events that the
 * caps keep, pooled over all keys of about the question's size. The product's noise is then drawn for a key of that size.
 *
 * <p>Bots are not pooled, since their loops lie on a few keys, which lose nearly all. Every farm of them is sampled, and each draw takes
 * the next artist or label with its own bots.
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

    /** A key with so many events in the sample has a kept share of its own. That of a smaller one would be mostly chance. */
    private static final int CONVINCING_EVENTS = 20_000;

    // The truths of the questions as they were asked. Generated keys of those sizes have more events, and so would hide
    // the noise.
    private static final int ALBUM_FIRST_PLAYS = 19_081;
    private static final int ALBUM_SAVES = 21_957;
    private static final int ARTIST_WEEK = 146_634;

    private static final int LABEL_WEEK = 1_501_012;

    @Option(names = "--config", description = "Settings with hourly or daily rollups by album, artist and label.")
    private Path config = Path.of("examples/tidewell.toml");

    @Option(names = "--listeners", description = "The size of the sample.")
    private int listeners = 100_000;

    @Option(
            names = "--seed",
            description = "Decides the day and the noise. The example's settings were chosen on seed 1.")
    private long seed = 2;

    @Option(
            names = "--region-events",
            description = "The most events of one region for the main key's useful share; 0 leaves it out.")
    private double regionEvents = 1e8;

    @Override
    public Integer call() throws IOException {
        Settings settings = SettingsToml.parse(Files.readString(config));
        Parameters parameters = settings.watch().addTo(settings.privacy(), "track");
        Model model = new Model(Shape.TIDEWELL_FANS, seed);
        Calibration calibration = Calibration.of(parameters);
        int everyone = model.shape().listeners();
        RollupSample sample = new RollupSample(
                model,
                DAY,
                calibration,
                new SplittableRandom(seed)
                        .ints(0, everyone)
                        .filter(listener -> !model.isBot(listener))
                        .limit(listeners)
                        .toArray());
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
                                .about(ALBUM_SAVES, sample.albumSaves))
                .put(
                        "artist_week",
                        new Question(publisher, sample.artists, Tree.MINUTES - 1, 7)
                                .about(ARTIST_WEEK, artistsOfThatSize(sample, scale), scale, bots.byArtist))
                .put(
                        "label_week",
                        new Question(publisher, sample.labels, Tree.MINUTES - 1, 7)
                                .about(LABEL_WEEK, labelsOfThatSize(sample, model), scale, bots.byLabel))
                .put("least_kept_of_large_artists", leastKept(sample.byArtist))
                .put("least_kept_of_large_labels", leastKept(sample.byLabel));
        if (regionEvents > 0) {
            figures.putAll(mainKey(model, parameters));
        }
        figures.print();
        return 0;
    }

    /** A sum of so many published values, which are a rollup's keys or its days. */
    private record Question(Publisher publisher, int keyIndex, int minute, int values) {
        /** The relative error against the raw truth that nine draws in ten stay within. The draws go round the keys' kept shares. */
        double error(double truth, double... kept) {
            return IntStream.range(0, DRAWS)
                    .mapToDouble(draw -> kept[draw % kept.length]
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
            return about(truth, events, new double[] {events.kept()});
        }

        Figures about(double truth, Map<Integer, Events> ofPeople, double scale, Map<Integer, Events> ofBots) {
            return about(truth, Events.sumOf(ofPeople.values().stream()), keptByKey(ofPeople, scale, ofBots));
        }

        private Figures about(double truth, Events ofPeople, double[] kept) {
            return new Figures()
                    .put(
                            "past_per_key",
                            ofPeople.pastPerKey().doubleValue() / ofPeople.raw().doubleValue())
                    .put("keys", kept.length)
                    .put("kept", DoubleStream.of(kept).sorted().toArray()[kept.length / 2])
                    .put(
                            "keys_that_lose_half",
                            DoubleStream.of(kept).filter(share -> share < 0.5).count())
                    .put("noise", error(truth, 1))
                    .put("error", error(truth, kept));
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

    /** The share of each key's raw events that the caps keep, from the people's events and the bots'. */
    private static double[] keptByKey(Map<Integer, Events> ofPeople, double scale, Map<Integer, Events> ofBots) {
        double pooled = Events.sumOf(ofPeople.values().stream()).kept();
        return ofPeople.entrySet().stream()
                .mapToDouble(key -> {
                    Events people = key.getValue();
                    Events bots = ofBots.getOrDefault(key.getKey(), new Events());
                    double raw = scale * people.raw().doubleValue();
                    double kept = people.raw().sum() >= CONVINCING_EVENTS ? people.kept() : pooled;
                    return (kept * raw + BOTS_PER_SAMPLED * bots.counted().doubleValue())
                            / (raw + BOTS_PER_SAMPLED * bots.raw().doubleValue());
                })
                .toArray();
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

    /** Among the keys that a tenth of the listeners play. */
    private double leastKept(Map<Integer, Events> byKey) {
        return byKey.values().stream()
                .filter(key -> key.listeners().sum() > listeners / 10)
                .mapToDouble(Events::kept)
                .min()
                .orElse(1);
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
