package hushcount.cli.plan;

import hushcount.formats.Minutes;
import hushcount.generator.Model;
import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Measures a generated day that is too large to simulate whole. Regions share neither listeners nor keys, so one of each
 * range of sizes is simulated, with as many listeners as the range's smallest has. Its counts are multiplied to stand for
 * each region of the range. That multiplies their chance too, so the figures err low, where a {@link Projection}'s err high.
 */
public final class RegionByRegion {
    private static final int MINUTES = Minutes.PER_DAY;

    private final int trial;
    private final PlannedDay day;
    private final UsefulShare estimates = new UsefulShare(UsefulShare.QUICK_STEP);
    private final UsefulShare counts = new UsefulShare(UsefulShare.QUICK_STEP);
    private final long[] raw = new long[MINUTES];
    private final long[] counted = new long[MINUTES];
    private double listed;

    private RegionByRegion(int trial, PlannedDay day) {
        this.trial = trial;
        this.day = day;
    }

    /** By setting. No region is simulated with more than about {@code mostEvents}. */
    public static List<Forecast> measure(Model model, double mostEvents, List<PlannedDay> settings, long seed) {
        List<RegionByRegion> scores = IntStream.range(0, settings.size())
                .mapToObj(trial -> new RegionByRegion(trial, settings.get(trial)))
                .toList();
        for (RegionRange range : RegionRange.of(model, mostEvents)) {
            RegionSample sample = new RegionSample(range.sample(), settings, seed);
            scores.parallelStream().forEach(score -> range.scales().forEach(scale -> score.add(sample, scale)));
        }
        return scores.stream().map(RegionByRegion::forecast).toList();
    }

    /**
     * Plans the day after the model's, which ran under these parameters without known keys or prices.
     *
     * @param sampleEvents so many events of all regions give the tallies and the activity
     */
    public static PlannedDay dayAfter(Model model, double mostEvents, int sampleEvents, Parameters today, long seed) {
        Map<Long, Long> listed = new TreeMap<>();
        Map<Long, Long> unlisted = new TreeMap<>();
        RegionRange.of(model, mostEvents)
                .forEach(range -> addPublished(
                        range,
                        new Trial(today, range.sample(), seed),
                        model.shape().tracks(),
                        listed,
                        unlisted));
        Audience audience = Audience.generated(model, sampleEvents);
        Trial everyone = Trial.run(Calibration.of(today), audience.sample(), audience.scale(), seed);
        return PlannedDay.after(
                everyone,
                audience.scale(),
                listed,
                unlisted,
                everyone.dayAfter(audience.scale()),
                model.shape().tracks(),
                List.of());
    }

    /** Takes the counts from which the next day is planned, of the keys that have at least as many events as their noise. */
    private static void addPublished(
            RegionRange range, Trial trial, int tracks, Map<Long, Long> listed, Map<Long, Long> unlisted) {
        AtomicIntegerArray byTrack = new AtomicIntegerArray(tracks);
        range.sample().forEachDiary(() -> byTrack, (_, diary) -> {
            boolean[] counted = new boolean[diary.size()];
            trial.bound(diary, new int[diary.size()], counted);
            for (int event = 0; event < diary.size(); event++) {
                int track = GeneratedPopulation.trackOf(diary.key(event));
                if (counted[event] && diary.minute(event) <= Activity.MINUTE && track < tracks) {
                    byTrack.incrementAndGet(track);
                }
            }
        });
        Publisher publisher = new Publisher(trial.plan());
        long threshold = trial.plan().calibration().threshold(0, Activity.MINUTE);
        double noise = trial.plan().calibration().stddev(0, Activity.MINUTE);
        int regions = range.scales().size();
        for (int region = 0; region < regions; region++) {
            // The first region's prices will serve the whole range, so it gets the size of the middle one.
            double scale = range.scales().get((region + regions / 2) % regions);
            for (int track = 0; track < tracks; track++) {
                long exact = Math.round(scale * byTrack.get(track));
                if ((double) exact >= noise) {
                    long key = GeneratedPopulation.key(track, range.first() + region);
                    byte[] name = trial.nameOf(key);
                    long count = publisher.publish(name, 0, name.length, Activity.MINUTE, exact);
                    (count >= threshold ? listed : unlisted).put(key, count);
                }
            }
        }
    }

    private void add(RegionSample sample, double scale) {
        int rawColumn = sample.trials().size();
        addTo(raw, sample.total(rawColumn, scale));
        addTo(counted, sample.total(trial, scale));
        Releases releases = new Releases(sample.trials().get(trial), scale).knowing(day.knownKeys());
        for (int position = 0; position < sample.keys().size(); position++) {
            RegionSample.Key key = sample.keys().get(position);
            long[] exact = sample.total(position, trial, scale);
            int first = releases.mayList(key.key(), exact[MINUTES - 1]) ? releases.publish(key.key(), exact) : MINUTES;
            if (first < MINUTES) {
                long[] ofKey = sample.total(position, rawColumn, scale);
                counts.add(ofKey, key.weight(), first, releases.counts());
                estimates.add(ofKey, key.weight(), first, releases.estimates(0, first, UsefulShare.QUICK_STEP));
                listed += key.weight();
            }
        }
    }

    private static void addTo(long[] sum, long[] part) {
        Arrays.setAll(sum, minute -> sum[minute] + part[minute]);
    }

    private Forecast forecast() {
        return Forecast.of(day.calibration().parameters(), raw, counted, estimates, counts, Math.round(listed));
    }
}
