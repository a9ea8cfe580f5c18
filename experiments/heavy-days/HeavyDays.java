package hushcount.cli.plan;

import hushcount.generator.*;
import hushcount.privacy.*;
import hushcount.privacy.noise.Publisher;
import java.util.*;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** Compares caps and prices on some listeners of one region of seed 1's tidewell day. See README.md. */
public final class HeavyDays {
    private static final Model MODEL = new Model(Shape.TIDEWELL, 1);
    private static final int REGION = 9;
    private static final int[] SIZES = new int[Shape.TIDEWELL.regions()];

    private record Some(Model model, int[] among, int listeners) implements Population {
        public int groups() {
            return 1;
        }

        public int groupOf(long key) {
            return 0;
        }

        public List<String> valuesOf(long key) {
            return new GeneratedPopulation(model).valuesOf(key);
        }

        public Reader reader() {
            Reader all = new GeneratedPopulation(model).reader();
            return (listener, diary) -> all.read(among[(int) ((listener + 0.5) * among.length / listeners)], diary);
        }
    }

    public static void main(String[] args) {
        IntStream.range(0, Shape.TIDEWELL.listeners()).forEach(listener -> SIZES[MODEL.regionOf(listener)]++);
        int[] among = IntStream.range(0, Shape.TIDEWELL.listeners()).filter(each -> MODEL.regionOf(each) == REGION).toArray();
        int scale = Integer.parseInt(args[0]);
        int listeners = among.length / scale;
        List<String> names = List.of(args).subList(1, args.length);
        AtomicIntegerArray before = null;
        List<PlannedDay> days = new ArrayList<>();
        for (String name : names) {
            String[] part = name.split(":");
            if (part[0].equals("first")) {
                days.add(PlannedDay.first(Calibration.of(CapChooser.firstDay(Parameters.DEFAULT))
                        .withRises(List.of(new Rise(2, Integer.parseInt(part[1])), new Rise(Integer.parseInt(part[2]), Integer.parseInt(part[3]))))));
            } else {
                before = before != null ? before : countedByTrack(new Some(MODEL.onDay(1), among, listeners / 2));
                PriceChooser.MOST_MEAN_PRICE = Double.parseDouble(part[3]);
                KnownKeys.SKIP = part[4].equals("unlisted");
                KnownKeys.HEIGHT = Double.parseDouble(part[5]);
                days.add(plan(caps(Integer.parseInt(part[0]), Integer.parseInt(part[1])), Integer.parseInt(part[2]), before, listeners / 2));
            }
        }
        RegionSample sample = new RegionSample(new Some(MODEL.onDay(2), among, listeners), days, 1);
        for (int trial = 0; trial < days.size(); trial++) {
            score(names.get(trial), sample, trial, days.get(trial), scale);
        }
    }

    private static Parameters caps(int points, int perKey) {
        return Parameters.DEFAULT.withCaps(new Caps(points, perKey, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 1))));
    }

    private static AtomicIntegerArray countedByTrack(Population people) {
        AtomicIntegerArray byTrack = new AtomicIntegerArray(Shape.TIDEWELL.tracks());
        Trial trial = new Trial(caps(16_000, 75), people, 1);
        people.forEachDiary(() -> byTrack, (_, diary) -> {
            boolean[] counted = new boolean[diary.size()];
            trial.bound(diary, new int[diary.size()], counted);
            for (int event = 0; event < diary.size(); event++) {
                int track = GeneratedPopulation.trackOf(diary.key(event));
                if (counted[event] && diary.minute(event) <= Activity.MINUTE && track < byTrack.length()) {
                    byTrack.incrementAndGet(track);
                }
            }
        });
        return byTrack;
    }

    /** Plans so many days in a row. Every region of every earlier day is a multiple of the same counts. */
    private static PlannedDay plan(Parameters caps, int rounds, AtomicIntegerArray byTrack, int listeners) {
        PlannedDay day = PlannedDay.first(Calibration.of(caps));
        Audience audience = Audience.generated(MODEL.onDay(1), 10_000_000);
        for (int round = 0; round < rounds; round++) {
            Trial trial = day.trial(audience.sample(), 5 + round);
            audience.sample().forEachDiary(() -> trial, (_, diary) -> trial.bound(diary, new int[diary.size()], new boolean[diary.size()]));
            double noise = day.calibration().stddev(0, Activity.MINUTE);
            long[] thresholds = IntStream.range(0, Prices.STEPS).mapToLong(step -> trial.plan().calibration().threshold(0, trial.prices().isEmpty() ? 0 : step, Activity.MINUTE)).toArray();
            SplittableRandom random = new SplittableRandom(round);
            Map<Long, Long> listed = new TreeMap<>();
            Map<Long, Long> unlisted = new TreeMap<>();
            for (int track = 0; track < byTrack.length(); track++) {
                for (int region = 0; region < SIZES.length; region++) {
                    double exact = (double) byTrack.get(track) * SIZES[region] / listeners;
                    if (exact < noise) {
                        break;
                    }
                    long key = GeneratedPopulation.key(track, region);
                    int step = trial.priceStepOf(key);
                    long count = Math.round(random.nextGaussian(exact, noise * Prices.noiseFactor(step)));
                    (count >= thresholds[step] ? listed : unlisted).put(key, count);
                }
            }
            day = PlannedDay.after(trial, audience.scale(), listed, unlisted, caps, List.of());
            System.err.printf("%d listed, %d bytes of prices%n", listed.size(), day.prices().toBytes().length);
        }
        return day;
    }

    private static void score(String name, RegionSample sample, int trial, PlannedDay day, double scale) {
        int raw = sample.trials().size();
        UsefulShare estimates = new UsefulShare(UsefulShare.QUICK_STEP);
        UsefulShare counts = new UsefulShare(UsefulShare.QUICK_STEP);
        UsefulShare listed = new UsefulShare(UsefulShare.QUICK_STEP);
        Releases releases = new Releases(sample.trials().get(trial), scale).knowing(day.knownKeys());
        for (int position = 0; position < sample.keys().size(); position++) {
            RegionSample.Key key = sample.keys().get(position);
            long[] exact = sample.total(position, trial, scale);
            int first = releases.mayList(key.key(), exact[1439]) ? releases.publish(key.key(), exact) : 1440;
            if (first < 1440) {
                long[] truth = sample.total(position, raw, scale);
                listed.add(truth, key.weight(), first, truth);
                counts.add(truth, key.weight(), first, releases.counts());
                estimates.add(truth, key.weight(), first, releases.estimates(0, first, UsefulShare.QUICK_STEP));
            }
        }
        long[] all = sample.total(raw, scale);
        System.out.printf(
                "%-34s useful %.2f (%.1f), listed %.1f, count %.1f, refused %.1f, mean price %.2f%n",
                name,
                100 * estimates.of(all),
                100 * estimates.rightShare(),
                100 * listed.of(all),
                100 * counts.of(all),
                100 - 100.0 * sample.total(trial, scale)[1439] / all[1439],
                day.calibration().parameters().caps().meanPrice());
    }
}
