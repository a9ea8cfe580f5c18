package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Delays;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import hushcount.privacy.Repeats;
import hushcount.privacy.Rise;
import hushcount.privacy.TallyRule;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.adaptive.RiseChooser;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The product's own caps under one setting, as a bounding of the keys that a {@link Population} follows. */
public final class Trial implements Bounding {
    private final DayPlan plan;
    private final Prices prices;

    /** By a hash of a key: the key plus one, above its step. It spares most events the making of their key's name. */
    private final AtomicLongArray knownSteps;

    @SuppressWarnings("ThreadLocalUsage") // One for each of the simulation's workers.
    private final ThreadLocal<Admission> admissions;

    private final Population population;

    /** Of the main key and the followed one, the indexes of those with exact charges. */
    private final int[] exactKeys;
    /** By group, then tier, then minute. */
    private final AtomicLongArray tallies;

    /** By position among {@link RiseChooser#keys}, which begin with the levels of activity, and then by minute. */
    private final AtomicLongArray activity =
            new AtomicLongArray(RiseChooser.keys().size() * MINUTES);

    private final Notes notes = new Notes();
    private final Notes notesOfGroups = new Notes();

    /** The seed decides the noise. */
    public Trial(Parameters parameters, Population population, long seed) {
        this(Calibration.of(parameters), population, seed);
    }

    public Trial(Calibration calibration, Population population, long seed) {
        this(calibration, Prices.NONE, population, seed);
    }

    /** With prices, the population must follow the main key. */
    public Trial(Calibration calibration, Prices prices, Population population, long seed) {
        this.prices = prices;
        knownSteps = new AtomicLongArray(prices.isEmpty() ? 0 : 1 << 20);
        plan = new DayPlan(
                0, calibration, new DaySecret(HexFormat.of().toHexDigits(seed).repeat(4)));
        admissions = ThreadLocal.withInitial(() -> new Admission(plan.calibration()));
        this.population = population;
        exactKeys = IntStream.of(0, population.keyIndex())
                .distinct()
                .filter(key -> calibration.parameters().capsOf(key).repeats() == Repeats.EXACT)
                .toArray();
        tallies = new AtomicLongArray(tiers() * population.groups() * MINUTES);
    }

    public DayPlan plan() {
        return plan;
    }

    int keyIndex() {
        return population.keyIndex();
    }

    int groups() {
        return population.groups();
    }

    int tiers() {
        return TallyRule.tiers(plan.calibration().versions());
    }

    /** What the product calls a key that is followed. */
    public byte[] nameOf(long key) {
        return KeyCodec.encode(keyIndex(), population.valuesOf(key));
    }

    public Prices prices() {
        return prices;
    }

    int priceStepOf(long key) {
        if (prices.isEmpty()) {
            return 0;
        }
        int place = (int) Diary.mix(key) & (knownSteps.length() - 1);
        long cached = knownSteps.getOpaque(place);
        if (cached / Prices.STEPS != key + 1) {
            cached = (key + 1) * Prices.STEPS + prices.stepOf(nameOf(key));
            knownSteps.setOpaque(place, cached);
        }
        return (int) (cached % Prices.STEPS);
    }

    /** By event. In a loop of their own, the look-ups' waits for memory overlap. */
    private int[] priceStepsOf(Diary diary) {
        int[] steps = new int[diary.size()];
        for (int event = 0; event < steps.length; event++) {
            int first = diary.firstOnKey(event);
            steps[event] = first == event ? priceStepOf(diary.key(event)) : steps[first];
        }
        return steps;
    }

    @Override
    public void bound(Diary diary, int[] keyStates, boolean[] counted) {
        Admission admission = admissions.get();
        Arrays.fill(admission.capStates, 0);
        int followed = keyIndex();
        long listenerHash = diary.listenerHash();
        Recorder recorder = new Recorder();
        int[] mainStates = followed == 0 ? keyStates : new int[diary.size()];
        int[] priceSteps = priceStepsOf(diary);
        CountedPlays[] exact = new CountedPlays[exactKeys.length];
        Arrays.setAll(exact, place -> new CountedPlays(diary, exactKeys[place]));
        for (int event = 0; event < diary.size(); event++) {
            int minute = diary.minute(event);
            long fingerprint = diary.fingerprint(event);
            // The other rollups' caps change nothing here.
            Arrays.fill(admission.keyStates, 0);
            admission.keyStates[0] = mainStates[diary.firstOnMainKey(event)];
            admission.keyStates[followed] = keyStates[diary.firstOnKey(event)];
            for (CountedPlays plays : exact) {
                plays.showTo(admission, event, priceSteps[event]);
            }

            recorder.minute = minute;
            recorder.ownMinute = diary.ownMinute(event);
            recorder.key = diary.key(event);
            int countedKeys = 0;
            if (admission.fit(minute, diary.ownMinute(event), fingerprint) == CapRule.Fit.FITS) {
                countedKeys = admission.count(minute, fingerprint, listenerHash, recorder);
            } else {
                admission.sampleRefusal(minute, fingerprint, recorder);
            }
            counted[event] = (countedKeys >>> followed & 1) != 0;
            int due = admission.dueNotes(~countedKeys & 1 << followed, fingerprint);
            if (due != 0) {
                admission.note(due);
                notes.add(diary.key(event), minute);
                notesOfGroups.add(population.groupOf(diary.key(event)), minute);
            }
            for (CountedPlays plays : exact) {
                plays.note(event, countedKeys);
            }
            mainStates[diary.firstOnMainKey(event)] = admission.keyStates[0];
            keyStates[diary.firstOnKey(event)] = admission.keyStates[followed];
        }
    }

    /** Notes what the event in hand adds to the reserved keys. */
    private final class Recorder implements Admission.Sink {
        int minute;
        int ownMinute;
        long key;

        @Override
        public void tally(int keyIndex, int tier) {
            if (keyIndex == keyIndex()) {
                tallies.incrementAndGet(cell(population.groupOf(key), tier, minute));
            }
        }

        @Override
        public void reach(int level) {
            activity.incrementAndGet(level * MINUTES + minute);
        }

        @Override
        public void sampleDelay() {
            activity.incrementAndGet(Activity.LEVELS * MINUTES + minute);
            int delayClass = Delays.classOf(ownMinute, minute);
            if (delayClass != Delays.NOT_DELAYED) {
                activity.incrementAndGet((Activity.LEVELS + 1 + delayClass) * MINUTES + minute);
            }
        }
    }

    /**
     * A day under these parameters, with the rises that a cluster with ample memory would decide during it.
     *
     * @param scale how many real listeners each of the population's stands for
     */
    public static Calibration withRises(Parameters parameters, Population population, double scale, long seed) {
        return parameters.caps().largestRise() == 1
                ? Calibration.of(parameters)
                : run(Calibration.of(parameters), population, scale, seed).plan.calibration();
    }

    /** A rise changes no earlier minute, so the day is run again after each one that it calls for. */
    static Trial run(Calibration day, Population population, double scale, long seed) {
        Trial trial = new Trial(day, population, seed);
        population.forEachDiary(
                () -> trial, (_, diary) -> trial.bound(diary, new int[diary.size()], new boolean[diary.size()]));
        return trial.nextRise(scale)
                .map(rise -> run(day.withRises(rise.after(day.rises())), population, scale, seed))
                .orElse(trial);
    }

    private Optional<Rise> nextRise(double scale) {
        if (plan.calibration().parameters().caps().largestRise() == 1) {
            return Optional.empty();
        }
        Publisher publisher = new Publisher(plan, prices);
        List<byte[]> keys = RiseChooser.keys();
        long[][] series = new long[keys.size()][];
        for (int position = 0; position < series.length; position++) {
            series[position] = activity(position, scale);
            publisher.publishSeries(keys.get(position), 0, keys.get(position).length, 0, MINUTES - 1, series[position]);
        }
        RiseChooser chooser = new RiseChooser(plan.calibration(), (position, minute) -> series[position][minute]);
        return IntStream.range(0, MINUTES)
                .mapToObj(release -> chooser.after(release, CapChooser.Memory.UNLIMITED))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /**
     * The day after one that ran under {@code today}, as a cluster with ample memory would plan it.
     *
     * @param scale how many real listeners each of the population's stands for
     */
    public static Parameters dayAfter(Parameters today, Population population, double scale, long seed) {
        return run(Calibration.of(today), population, scale, seed).dayAfter(scale);
    }

    /** The same once this trial has bounded all of its population. */
    public Parameters dayAfter(double scale) {
        if (!plan.calibration().parameters().caps().selfSet()) {
            return plan.calibration().parameters();
        }
        Parameters today = plan.calibration().parameters();
        return CapChooser.choose(
                today,
                new CapChooser.Yesterday(today.caps(), plan.calibration().rises(), publishedActivity(scale), true),
                CapChooser.Memory.UNLIMITED);
    }

    /** As the next day's plan reads it. Null under fixed caps, which count none. */
    @Nullable
    Activity publishedActivity(double scale) {
        if (!plan.calibration().parameters().caps().selfSet()) {
            return null;
        }
        Publisher publisher = new Publisher(plan, prices);
        List<byte[]> keys = Activity.keys();
        List<Long> published = IntStream.range(0, keys.size())
                .mapToObj(level -> publisher.publish(
                        keys.get(level),
                        0,
                        keys.get(level).length,
                        Activity.MINUTE,
                        activity(level, scale)[Activity.MINUTE]))
                .toList();
        return Activity.published(plan.calibration(), published);
    }

    /** The exact running number of listeners who have reached a level of {@link Activity}, or past those, of sampled events. */
    long[] activity(int level, double scale) {
        long[] counts = IntStream.range(0, MINUTES)
                .mapToLong(minute -> activity.get(level * MINUTES + minute))
                .toArray();
        Simulation.accumulate(counts, scale);
        return counts;
    }

    /** The exact running number of a key's refused listeners. */
    long[] notes(long key, double scale) {
        long[] counts = notes.byMinute(key);
        Simulation.accumulate(counts, scale);
        return counts;
    }

    /** The same over the groups from {@code first} up to {@code end}. */
    long[] notesOfGroups(int first, int end, double scale) {
        long[] counts = new long[MINUTES];
        for (int group = first; group < end; group++) {
            long[] own = notesOfGroups.byMinute(group);
            Arrays.setAll(counts, minute -> counts[minute] + own[minute]);
        }
        Simulation.accumulate(counts, scale);
        return counts;
    }

    private int cell(int group, int tier, int minute) {
        return (tiers() * group + tier) * MINUTES + minute;
    }

    /** One tier's exact running tally over the groups from {@code first} up to {@code end}. */
    long[] tally(int first, int end, int tier, double scale) {
        long[] counts = new long[MINUTES];
        for (int group = first; group < end; group++) {
            for (int minute = 0; minute < MINUTES; minute++) {
                counts[minute] += tallies.get(cell(group, tier, minute));
            }
        }
        Simulation.accumulate(counts, scale);
        return counts;
    }
}
