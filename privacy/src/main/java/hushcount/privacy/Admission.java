package hushcount.privacy;

import hushcount.privacy.CapRule.Fit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Decides where a listener's event counts: on the main key, on which rollups, and in which tallies. The verdict is the
 * main key's alone, and only an event that counts there is offered to the rollups. One per thread and day; it allocates
 * nothing.
 *
 * <p>The caller fills {@link #capStates} and {@link #keyStates} for an event that is no duplicate, and asks {@link #fit}.
 * Then it calls {@link #ask}, {@link #count} if the event fits, and {@link #tally}, and stores both arrays again. All
 * states are 0 when a day starts.
 */
public final class Admission {
    /** Takes the events that are sampled for the {@link Tallies} of the main key or of a rollup. */
    public interface TallySink {
        void tally(int keyIndex, int tier);
    }

    /** The listener's state for the day under each {@link CapRule}, the main key's first. */
    public final long[] capStates;

    /** The listener's 16 bits on each of the event's keys, by key index. */
    public final int[] keyStates;

    private final boolean paces;
    private final CapRule[] rules;
    /** Empty on a day without estimates. */
    private final TallyRule[] tallyRules;

    public Admission(Calibration calibration) {
        Parameters parameters = calibration.parameters();
        paces = parameters.caps().selfSet();
        rules = IntStream.range(0, parameters.capRules())
                .mapToObj(keyIndex -> new CapRule(calibration, keyIndex))
                .toArray(CapRule[]::new);
        tallyRules = IntStream.range(0, parameters.estimation().enabled() ? rules.length : 0)
                .mapToObj(keyIndex -> new TallyRule(parameters, keyIndex))
                .toArray(TallyRule[]::new);
        capStates = new long[rules.length];
        keyStates = new int[parameters.keys().size()];
    }

    /** Sets a key's state from the listener's plays of it. Overstating either number only tightens the caps. */
    public void setPlays(int keyIndex, int plays, int latestMinute) {
        keyStates[keyIndex] = rules[Math.min(keyIndex, rules.length - 1)].keyState(plays, latestMinute);
    }

    /**
     * The event's verdict. It changes nothing.
     *
     * @param fingerprint evenly spread bits of the event's id
     */
    public Fit fit(int minute, long fingerprint) {
        return rules[0].pacedFit(capStates[0], keyStates, minute, fingerprint);
    }

    /** Whether {@link #ask} does anything. */
    public boolean paces() {
        return paces;
    }

    /** Adds the event to the listener's demand, and gives each level of {@link Activity} that this reaches. */
    public void ask(int minute, IntConsumer levelReached) {
        int level = rules[0].activityLevels(capStates[0]);
        capStates[0] = rules[0].ask(capStates[0], keyStates, minute);
        for (int reached = rules[0].activityLevels(capStates[0]); level < reached; level++) {
            levelReached.accept(level);
        }
    }

    /** Charges an event that fits, and returns a bit for each key index on which it counts. */
    public int count(int minute, long fingerprint) {
        int countedKeys = charge(0, minute);
        for (int rollup = 1; rollup < rules.length; rollup++) {
            Fit fit = rules[rollup].pacedFit(capStates[rollup], keyStates, minute, fingerprint);
            capStates[rollup] = rules[rollup].ask(capStates[rollup], keyStates, minute);
            countedKeys |= fit == Fit.FITS ? charge(rollup, minute) : 0;
        }
        return countedKeys;
    }

    private int charge(int index, int minute) {
        capStates[index] = rules[index].charge(capStates[index], keyStates, minute);
        return rules[index].advanceKeys(keyStates, minute);
    }

    /** Whether {@link #tally} would take a refused event. If so, the caller remembers its id, to tally it only once. */
    public boolean talliesRefusal(long fingerprint) {
        for (int index = 0; index < tallyRules.length; index++) {
            if (tallyRules[index].tierOfCapped(CapRule.tallied(capStates[index]), fingerprint) != TallyRule.NO_TIER) {
                return true;
            }
        }
        return false;
    }

    /**
     * Offers an event to each key's tallies.
     *
     * @param countedKeys the answer of {@link #count}, or 0 for a refused event, which is missing from every rollup too
     * @param fingerprint evenly spread bits of the event's id
     * @param listenerHash evenly spread low bits, the same for all of the listener's events
     */
    public void tally(int countedKeys, long fingerprint, long listenerHash, TallySink sink) {
        for (int index = 0; index < tallyRules.length; index++) {
            TallyRule rule = tallyRules[index];
            int tallied = CapRule.tallied(capStates[index]);
            int tier = (countedKeys >>> index & 1) != 0
                    ? rule.tierOfCounted(tallied, fingerprint, CapRule.spent(capStates[index]), listenerHash)
                    : rule.tierOfCapped(tallied, fingerprint);
            if (tier != TallyRule.NO_TIER) {
                capStates[index] = rule.usesUpCapacity(tier) ? CapRule.afterTally(capStates[index]) : capStates[index];
                sink.tally(index, tier);
            }
        }
    }
}
