package hushcount.cli.plan;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.Calibration;
import hushcount.privacy.CapRule;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The product's own caps under one setting, as a bounding for one {@link Simulation}. Only the main key is followed: a
 * rollup is taken to repeat when the main key does.
 */
public final class Trial implements Bounding {
    private final DayPlan plan;
    private final CapRule rule;
    private final Population population;
    /** By group, then counted or capped, then minute. */
    private final AtomicLongArray tallies;

    /** The seed decides the noise. */
    public Trial(Parameters parameters, Population population, long seed) {
        plan = new DayPlan(
                0,
                Calibration.of(parameters),
                new DaySecret(HexFormat.of().toHexDigits(seed).repeat(4)));
        rule = new CapRule(plan.calibration());
        this.population = population;
        tallies = new AtomicLongArray(2 * population.groups() * MINUTES);
    }

    public DayPlan plan() {
        return plan;
    }

    @Override
    public void bound(Diary diary, int[] keyStates, boolean[] counted) {
        int[] states = new int[plan.calibration().parameters().keys().size()];
        long listener = 0;
        for (int event = 0; event < diary.size(); event++) {
            int minute = diary.minute(event);
            int key = diary.firstOnKey(event);
            for (int index = 0; index < states.length; index++) {
                states[index] = keyStates[key];
            }
            counted[event] = rule.fit(listener, states, minute) == CapRule.Fit.FITS;
            if (counted[event]) {
                listener = rule.charge(listener, states, minute);
                keyStates[key] = rule.nextKeyState(keyStates[key], minute);
            }
            if (rule.tallies(listener, diary.fingerprint(event))) {
                listener = rule.afterTally(listener);
                int row = 2 * population.groupOf(diary.key(event)) + (counted[event] ? 0 : 1);
                tallies.incrementAndGet(row * MINUTES + minute);
            }
        }
    }

    /** The exact running tally over the groups from {@code first} up to {@code end}: of outcome 0, counted, or 1, capped. */
    long[] tally(int first, int end, int outcome, double scale) {
        long[] counts = new long[MINUTES];
        for (int group = first; group < end; group++) {
            for (int minute = 0; minute < MINUTES; minute++) {
                counts[minute] += tallies.get((2 * group + outcome) * MINUTES + minute);
            }
        }
        Simulation.accumulate(counts, scale);
        return counts;
    }
}
