package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Activity;
import hushcount.privacy.Admission;
import hushcount.privacy.Calibration;
import hushcount.privacy.CapChooser;
import hushcount.privacy.CapRule;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publisher;
import hushcount.privacy.TallyRule;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The product's own caps under one setting, as a bounding for one {@link Simulation}. Only the main key is followed: a
 * rollup is taken to repeat when the main key does.
 */
public final class Trial implements Bounding {
    private final DayPlan plan;

    @SuppressWarnings("ThreadLocalUsage") // One for each of the simulation's workers.
    private final ThreadLocal<Admission> admissions;

    private final Population population;
    /** By group, then tier, then minute. */
    private final AtomicLongArray tallies;

    private final AtomicLongArray activity = new AtomicLongArray(Activity.LEVELS);

    /** The seed decides the noise. */
    public Trial(Parameters parameters, Population population, long seed) {
        plan = new DayPlan(
                0,
                Calibration.of(parameters),
                new DaySecret(HexFormat.of().toHexDigits(seed).repeat(4)));
        admissions = ThreadLocal.withInitial(() -> new Admission(plan.calibration()));
        this.population = population;
        tallies = new AtomicLongArray(tiers() * population.groups() * MINUTES);
    }

    public DayPlan plan() {
        return plan;
    }

    int tiers() {
        return TallyRule.tiers(plan.calibration().versions());
    }

    @Override
    public void bound(Diary diary, int[] keyStates, boolean[] counted) {
        Admission admission = admissions.get();
        Arrays.fill(admission.capStates, 0);
        for (int event = 0; event < diary.size(); event++) {
            int minute = diary.minute(event);
            int key = diary.firstOnKey(event);
            IntConsumer reached = level -> activity.addAndGet(level, minute <= Activity.MINUTE ? 1 : 0);
            Arrays.fill(admission.keyStates, keyStates[key]);
            counted[event] = admission.fit(minute, diary.fingerprint(event)) == CapRule.Fit.FITS;
            admission.ask(minute, reached);
            int countedKeys = counted[event] ? admission.count(minute, diary.fingerprint(event)) : 0;
            keyStates[key] = admission.keyStates[0];
            int group = population.groupOf(diary.key(event));
            admission.tally(countedKeys, diary.fingerprint(event), diary.listenerHash(), (keyIndex, tier) -> {
                if (keyIndex == 0) {
                    tallies.incrementAndGet((tiers() * group + tier) * MINUTES + minute);
                }
            });
        }
    }

    /** The day as the choice of the next day's caps sees it, if each listener stands for {@code scale}. */
    public CapChooser.Yesterday asYesterday(double scale) {
        Publisher publisher = new Publisher(plan);
        List<byte[]> keys = Activity.keys();
        List<Long> published = IntStream.range(0, keys.size())
                .mapToObj(level -> publisher.publish(
                        keys.get(level),
                        0,
                        keys.get(level).length,
                        Activity.MINUTE,
                        Math.round(scale * activity.get(level))))
                .toList();
        return new CapChooser.Yesterday(
                plan.calibration().parameters().caps(), Activity.published(plan.calibration(), published), true);
    }

    /** A tier's exact running tally over the groups from {@code first} up to {@code end}. */
    long[] tally(int first, int end, int tier, double scale) {
        long[] counts = new long[MINUTES];
        for (int group = first; group < end; group++) {
            for (int minute = 0; minute < MINUTES; minute++) {
                counts[minute] += tallies.get((tiers() * group + tier) * MINUTES + minute);
            }
        }
        Simulation.accumulate(counts, scale);
        return counts;
    }
}
