package hushcount.privacy.admission;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.DelaySample;
import hushcount.privacy.Delays;
import hushcount.privacy.Parameters;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Rise;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Checks what a listener adds to the {@link Tallies}, the {@link Activity}, the {@link Delays} and the {@link RefusedListeners}, for a copy that did not judge
 * the events. Immutable.
 *
 * <p>The bounds on those keys rest on four figures in a cap state that only rise: the points spent, the tallies' capacity used,
 * the levels reached, and whether she is noted. An event's <i>samples</i> are 15 bits that say what follows from the rise that it caused:
 *
 * <pre>
 * low bits first: for each key index, whether it used the tallies' capacity (8), whether the delays sample it (1), levels reached (5),
 *          whether it is a note (1)
 * </pre>
 *
 * A note is an effect of its own, which changes nothing else. Its low 8 bits name the key indexes on which the listener is noted.
 * A copy compares the samples with the event's rows at once, which needs only the new cap states. It compares them with the old
 * cap states later, when it has the listener in memory.
 */
public final class SampleAudit {
    /** In place of samples, if no event leads from the one cap state to the other. It has all bits set. */
    public static final int IMPOSSIBLE = -1;

    private static final int DELAY = 1 << Parameters.MAX_KEYS;
    private static final int LEVELS_SHIFT = Parameters.MAX_KEYS + 1;
    private static final int NOTE = 1 << (LEVELS_SHIFT + 5);

    private final Parameters parameters;
    private final CapRule[] rules;
    private final TallyRule[] tallyRules;
    private final TallyRule[][] tallyRulesByPeriod;
    private final List<Rise> rises;
    private final boolean measuresDelays;

    public SampleAudit(Calibration calibration) {
        parameters = calibration.parameters();
        rules = IntStream.range(0, parameters.capRules())
                .mapToObj(keyIndex -> new CapRule(calibration, keyIndex))
                .toArray(CapRule[]::new);
        tallyRulesByPeriod =
                TallyRule.byPeriod(calibration, parameters.estimation().enabled() ? rules.length : 0);
        tallyRules = tallyRulesByPeriod[0];
        rises = calibration.rises();
        measuresDelays = parameters.versions().measuresDelays();
    }

    /** One key index's part of an event's samples, or {@link #IMPOSSIBLE}. */
    public int samplesBetween(int keyIndex, long before, long after, boolean counted, int minute, long listenerHash) {
        if (CapRule.isNoted(before) != CapRule.isNoted(after)) {
            boolean isNote = !counted
                    && after == CapRule.afterNote(before)
                    && RefusedListeners.areNotedFor(parameters, keyIndex);
            return isNote ? NOTE | 1 << keyIndex : IMPOSSIBLE;
        }
        long spent = CapRule.spent(after);
        long charge = spent - CapRule.spent(before);
        int tallied = CapRule.tallied(after) - CapRule.tallied(before);
        boolean isChargeRight =
                counted ? charge >= rules[keyIndex].leastCharge(minute) && rules[keyIndex].affords(spent) : charge == 0;
        if (!isChargeRight || tallied < 0 || tallied > 1) {
            return IMPOSSIBLE;
        }
        if (keyIndex > 0) {
            return tallied << keyIndex;
        }
        int levels = rules[0].activityLevels(after) - rules[0].activityLevels(before);
        boolean delay = measuresDelays && DelaySample.takes(CapRule.spent(before), spent, listenerHash);
        return levels < 0 ? IMPOSSIBLE : levels << LEVELS_SHIFT | (delay ? DELAY : 0) | tallied;
    }

    /** Two parts together. A note cannot go with other samples, whose bits would pass for further notes. */
    public static int joined(int samples, int part) {
        return samples != 0 && part != 0 && ((samples ^ part) & NOTE) != 0 ? IMPOSSIBLE : samples | part;
    }

    /** A bit for each key index that has a row among the {@link RefusedListeners}. */
    public static int notes(int samples) {
        return (samples & NOTE) == 0 ? 0 : samples & (DELAY - 1);
    }

    /** A bit for each key index that has a tally's row because the event used capacity. Pacing alone adds no rows. */
    public int talliesByCapacity(int samples) {
        return (samples & NOTE) == 0 ? samples & ((1 << tallyRules.length) - 1) : 0;
    }

    public static boolean samplesDelay(int samples) {
        return (samples & DELAY) != 0;
    }

    /** A bit for each level that the event reached. */
    public int levelsReached(int samples, long mainCapState) {
        int all = (1 << rules[0].activityLevels(mainCapState)) - 1;
        return all & ~(all >>> ((samples & ~NOTE) >>> LEVELS_SHIFT));
    }

    public boolean hasTallies(int keyIndex) {
        return keyIndex < tallyRules.length;
    }

    /** Whether a row of this tier must show in the samples. The points spent bound the other tiers. */
    public boolean usesCapacity(int keyIndex, int tier) {
        return tallyRules[keyIndex].usesUpCapacity(tier);
    }

    /** Whether the event that led to this cap state may add 1 to this tier. */
    public boolean mayTally(
            int keyIndex, int tier, boolean counted, int minute, long capState, long id, long listenerHash) {
        TallyRule rule = tallyRulesByPeriod[Rise.periodAt(rises, minute)][keyIndex];
        int talliedBefore = CapRule.tallied(capState) - (rule.usesUpCapacity(tier) ? 1 : 0);
        if (talliedBefore < 0) {
            return false;
        }
        if (!counted) {
            return tier == rule.tierOfCapped(talliedBefore, id);
        }
        int sampled = rule.tierOfCounted(talliedBefore, id, CapRule.spent(capState), listenerHash);
        return tier == TallyRule.FILLING_TIER
                ? sampled != TallyRule.NO_TIER && rule.samplesFilling(CapRule.spent(capState))
                : tier == sampled;
    }
}
