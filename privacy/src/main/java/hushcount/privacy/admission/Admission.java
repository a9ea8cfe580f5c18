package hushcount.privacy.admission;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.DelaySample;
import hushcount.privacy.Delays;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Rise;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.admission.CapRule.Fit;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides where a listener's event counts: on the main key, on which rollups, and in which tallies. The verdict is the
 * main key's alone, and only an event that counts there is offered to the rollups, except to those that {@linkplain KeySpec#standsAlone stand alone}. One per thread and day; it allocates
 * nothing.
 *
 * <p>The caller fills {@link #capStates} and {@link #keyStates} for an event that is no duplicate, and asks {@link #fit}.
 * If it fits, the caller calls {@link #count}. If not, and it is in the sample of refusals, the caller calls {@link
 * #sampleRefusal} the first time that it sees the id. Only those two change the arrays, so a resend changes nothing.
 * Last, the caller offers what was refused to {@link #dueNotes}. All
 * states are 0 when a day starts. A fingerprint is evenly spread bits of the event's id.
 */
public final class Admission {
    /** Takes what an event adds to the reserved keys. */
    public interface Sink {
        /** The event is sampled for the {@link Tallies} of the main key or of a rollup. */
        void tally(int keyIndex, int tier);

        /** The listener has reached a level of {@link Activity}. */
        void reach(int level);

        /** The event is sampled for the {@link Delays}, whether it is delayed or not. */
        void sampleDelay();
    }

    /** The listener's state for the day under each {@link CapRule}, the main key's first. */
    public final long[] capStates;

    /** The listener's 16 bits on each of the event's keys, by key index. */
    public final int[] keyStates;

    /** Whether the event's main key is among the day's {@link PreferredKeys}. The caller keeps such events' tallies apart. */
    public boolean preferred;

    /** A bit for each rollup that has a key for the event. The others neither count it nor tally it. */
    public int offered = -1;

    /** A bit for each rollup that stands alone. Only {@link #countOn} charges those. */
    public final int standingAlone;

    private final boolean selfSet;
    private final boolean estimates;
    private final boolean measuresDelays;
    /** A bit for each key index that has {@link RefusedListeners}. */
    private final int notingKeys;

    private final int[] noteStrides;
    private final CapRule[] rules;
    /** It differs from the main key's rule only in what fits and what is kept. */
    private final CapRule forPreferred;
    /** Without estimates, pacing still needs the main key's sample. */
    private TallyRule[] tallyRules;

    private final List<Rise> rises;
    /** {@link #tallyRules} are those of the period that the event in hand would count in. */
    private final TallyRule[][] tallyRulesByPeriod;

    public Admission(Calibration calibration) {
        Parameters parameters = calibration.parameters();
        selfSet = parameters.caps().selfSet();
        standingAlone = IntStream.range(0, parameters.keys().size())
                .map(keyIndex -> parameters.keys().get(keyIndex).standsAlone() ? 1 << keyIndex : 0)
                .sum();
        estimates = parameters.estimation().enabled();
        measuresDelays = parameters.versions().measuresDelays();
        notingKeys = IntStream.range(0, parameters.keys().size())
                .map(keyIndex -> RefusedListeners.areNotedFor(parameters, keyIndex) ? 1 << keyIndex : 0)
                .sum();
        noteStrides = IntStream.range(0, parameters.keys().size())
                .map(keyIndex -> RefusedListeners.stride(parameters, keyIndex))
                .toArray();
        rules = IntStream.range(0, parameters.capRules())
                .mapToObj(keyIndex -> new CapRule(calibration, keyIndex))
                .toArray(CapRule[]::new);
        if (calibration.preferredKeys() == null) {
            forPreferred = rules[0];
        } else {
            forPreferred = new CapRule(calibration, 0, 1, PreferredKeys.USUAL_DEMAND);
            rules[0] = new CapRule(calibration, 0, PreferredKeys.OPEN_SHARE, 1);
        }
        rises = calibration.rises();
        tallyRulesByPeriod = TallyRule.byPeriod(calibration, estimates ? rules.length : selfSet ? 1 : 0);
        tallyRules = tallyRulesByPeriod[0];
        capStates = new long[rules.length];
        keyStates = new int[parameters.keys().size()];
    }

    /** Sets a key's state from the listener's plays of it. Overstating either number only tightens the caps. */
    public void setPlays(int keyIndex, int plays, int latestMinute) {
        keyStates[keyIndex] = rules[Math.min(keyIndex, rules.length - 1)].keyState(plays, latestMinute);
    }

    /**
     * The same from the minutes of all those plays, which exact charges need. It holds for one event, which would count in
     * this minute.
     *
     * @param priceStep the key's step on the ladder of {@link Charges}; 0 is a price of 1
     */
    public void setPlays(int keyIndex, PlayHistory earlier, int minute, int priceStep) {
        keyStates[keyIndex] = rules[Math.min(keyIndex, rules.length - 1)].keyState(earlier, minute, priceStep);
    }

    /**
     * The event's verdict. It changes nothing.
     *
     * @param minute the one that the event would count in
     * @param ownMinute that of its own time, which is negative before this day. Self-set caps judge by it, so that what
     *     they refuse once they refuse whenever it comes again.
     */
    public Fit fit(int minute, int ownMinute, long fingerprint) {
        int judgedMinute = selfSet ? Math.clamp(ownMinute, 0, minute) : minute;
        int keyState = keyStates[0];
        keyStates[0] = judgedMinute < minute ? rules[0].forEarlierMinute(keyState) : keyState;
        Fit fit = mainRule().pacedFit(capStates[0], keyStates, judgedMinute, fingerprint);
        keyStates[0] = keyState;
        return fit;
    }

    /**
     * Charges an event that fits, and returns a bit for each key index on which it counts.
     *
     * @param listenerHash evenly spread low bits, the same for all of the listener's events
     */
    public int count(int minute, long fingerprint, long listenerHash, Sink sink) {
        chooseTallyRules(minute);
        if (selfSet) {
            ask(minute, 1 / mainRule().chance(capStates[0], minute), sink);
        }
        long uncharged = capStates[0];
        int countedKeys = charge(0, minute);
        if (samplesDelay(uncharged, capStates[0], listenerHash)) {
            sink.sampleDelay();
        }
        countedKeys |= countOn(offered & ~standingAlone, minute, fingerprint);
        if (tallyRules.length > 0) {
            tallyCounted(0, fingerprint, listenerHash, sink);
        }
        for (int rollup = 1; rollup < tallyRules.length; rollup++) {
            if ((countedKeys >>> rollup & 1) != 0) {
                tallyCounted(rollup, fingerprint, listenerHash, sink);
            } else if (followsMainKey(rollup)) {
                tally(rollup, tierOfCapped(rollup, fingerprint), sink);
            }
        }
        return countedKeys;
    }

    /** Offers the event to the rollups with these bits, and returns the bits of those that count it. It adds to no tally. */
    public int countOn(int rollups, int minute, long fingerprint) {
        int counted = fitting(rollups, minute, fingerprint);
        for (int rollup = 1; rollup < rules.length; rollup++) {
            if ((rollups >>> rollup & 1) != 0) {
                capStates[rollup] = rules[rollup].ask(capStates[rollup], keyStates, minute, 1);
            }
            if ((counted >>> rollup & 1) != 0) {
                var _ = charge(rollup, minute);
            }
        }
        return counted;
    }

    /** What {@link #countOn} would return. It changes nothing. */
    public int fitting(int rollups, int minute, long fingerprint) {
        int fitting = 0;
        for (int rollup = 1; rollup < rules.length; rollup++) {
            if ((rollups >>> rollup & 1) != 0
                    && rules[rollup].pacedFit(capStates[rollup], keyStates, minute, fingerprint) == Fit.FITS) {
                fitting |= 1 << rollup;
            }
        }
        return fitting;
    }

    private boolean followsMainKey(int keyIndex) {
        return keyIndex == 0 || ((offered & ~standingAlone) >>> keyIndex & 1) != 0;
    }

    /**
     * A short cut past the other steps, for the commonest event: a first play of the only key, which fits and adds to no
     * reserved key. What plainly fits would also fit if it were {@link #preferred}.
     *
     * @return the listener's new cap state, or else 0
     */
    public long countFirstPlay(long capState, int minute, long fingerprint, long listenerHash) {
        boolean isOnlyKey = (offered & ((1 << keyStates.length) - 2)) == 0;
        long charged = isOnlyKey ? rules[0].afterFirstPlay(capState, minute) : 0;
        if (charged == 0) {
            return 0;
        }
        chooseTallyRules(minute);
        boolean reserved = rules[0].activityLevels(charged) != rules[0].activityLevels(capState)
                || samplesDelay(capState, charged, listenerHash)
                || (tallyRules.length > 0 && tierOfCounted(0, charged, fingerprint, listenerHash) != TallyRule.NO_TIER);
        return reserved ? 0 : charged;
    }

    /** Whether a refused event is in the sample. One that is not never will be. */
    public boolean samplesRefusal(int minute, long fingerprint) {
        chooseTallyRules(minute);
        for (int index = 0; index < tallyRules.length; index++) {
            if (followsMainKey(index) && tierOfCapped(index, fingerprint) != TallyRule.NO_TIER) {
                return true;
            }
        }
        return false;
    }

    /** Tallies a refused event, which is missing from every rollup too. Unless it was thinned, it adds to the demand. */
    public void sampleRefusal(int minute, long fingerprint, Sink sink) {
        chooseTallyRules(minute);
        int mainTier = selfSet ? tierOfCapped(0, fingerprint) : TallyRule.NO_TIER;
        if (mainTier != TallyRule.NO_TIER && mainRule().fit(capStates[0], keyStates, minute) != Fit.FITS) {
            ask(minute, (double) tallyRules[0].stride(mainTier), sink);
        }
        for (int index = 0; index < tallyRules.length; index++) {
            if (followsMainKey(index)) {
                tally(index, tierOfCapped(index, fingerprint), sink);
            }
        }
    }

    /**
     * A bit for each key index on which the event adds to the {@link RefusedListeners}. It changes nothing. After {@link #note} it is 0
     * for the same event, so a resend adds nothing.
     *
     * @param refusedKeys a bit for each key index that has a key for the event, and did not count it
     */
    public int dueNotes(int refusedKeys, long fingerprint) {
        int due = 0;
        for (int left = refusedKeys & notingKeys; left != 0; left &= left - 1) {
            int index = Integer.numberOfTrailingZeros(left);
            if (!CapRule.isNoted(capStates[index]) && Pacing.draws(noteStrides[index], fingerprint, index)) {
                due |= 1 << index;
            }
        }
        return due;
    }

    /** Takes the answer of {@link #dueNotes}. The caller adds the rows. */
    public void note(int due) {
        for (int left = due; left != 0; left &= left - 1) {
            int index = Integer.numberOfTrailingZeros(left);
            capStates[index] = CapRule.afterNote(capStates[index]);
        }
    }

    private void chooseTallyRules(int minute) {
        if (tallyRulesByPeriod.length > 1) {
            tallyRules = tallyRulesByPeriod[Rise.periodAt(rises, minute)];
        }
    }

    private CapRule mainRule() {
        return preferred ? forPreferred : rules[0];
    }

    private void ask(int minute, double events, Sink sink) {
        int level = rules[0].activityLevels(capStates[0]);
        capStates[0] = rules[0].ask(capStates[0], keyStates, minute, events);
        for (int reached = rules[0].activityLevels(capStates[0]); level < reached; level++) {
            sink.reach(level);
        }
    }

    private int charge(int index, int minute) {
        capStates[index] = rules[index].charge(capStates[index], keyStates, minute);
        return rules[index].advanceKeys(keyStates, minute);
    }

    private boolean samplesDelay(long uncharged, long charged, long listenerHash) {
        return measuresDelays && DelaySample.takes(CapRule.spent(uncharged), CapRule.spent(charged), listenerHash);
    }

    /** For an event that has been charged. */
    private void tallyCounted(int index, long fingerprint, long listenerHash, Sink sink) {
        int tier = tierOfCounted(index, capStates[index], fingerprint, listenerHash);
        tally(index, tier, sink);
        if (tier != TallyRule.NO_TIER
                && rules[index].isFilled(keyStates)
                && tallyRules[index].samplesFilling(CapRule.spent(capStates[index]))) {
            tally(index, TallyRule.FILLING_TIER, sink);
        }
    }

    private int tierOfCounted(int index, long state, long fingerprint, long listenerHash) {
        return tallyRules[index].tierOfCounted(CapRule.tallied(state), fingerprint, CapRule.spent(state), listenerHash);
    }

    private int tierOfCapped(int index, long fingerprint) {
        return tallyRules[index].tierOfCapped(CapRule.tallied(capStates[index]), fingerprint);
    }

    private void tally(int index, int tier, Sink sink) {
        if (tier == TallyRule.NO_TIER) {
            return;
        }
        if (tallyRules[index].usesUpCapacity(tier)) {
            capStates[index] = CapRule.afterTally(capStates[index]);
        }
        if (estimates) {
            sink.tally(index, tier);
        }
    }
}
