package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;

import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;

/** Offers events to an admission, each once and on time, and keeps what they add to the reserved keys. */
public final class Additions implements Admission.Sink {
    /** Of one key index, by tier and minute. */
    public final long[][] tallies = new long[TallyRule.tiers(RuleVersions.NEWEST)][MINUTES];
    /** By level and minute. */
    public final long[][] activity = new long[Activity.LEVELS][MINUTES];

    /** Of one key index and all its keys, by minute. */
    public final long[] noted = new long[MINUTES];

    int sampledForDelays;

    private final int talliedKey;
    private int minute;

    public Additions() {
        this(0);
    }

    public Additions(int talliedKey) {
        this.talliedKey = talliedKey;
    }

    /** Whether the event that was offered last notes its listener. The caller knows on which key. */
    public boolean notes(Admission admission, int countedKeys, long fingerprint) {
        int due = admission.dueNotes(~countedKeys, fingerprint);
        admission.note(due);
        noted[minute] += due >>> talliedKey & 1;
        return (due >>> talliedKey & 1) != 0;
    }

    /** Returns a bit for each key index that counts the event. */
    public int offer(Admission admission, int eventMinute, long fingerprint, long listenerHash) {
        minute = eventMinute;
        if (admission.fit(minute, minute, fingerprint) == CapRule.Fit.FITS) {
            return admission.count(minute, fingerprint, listenerHash, this);
        }
        admission.sampleRefusal(minute, fingerprint, this);
        return 0;
    }

    @Override
    public void tally(int keyIndex, int tier) {
        tallies[tier][minute] += keyIndex == talliedKey ? 1 : 0;
    }

    @Override
    public void reach(int level) {
        activity[level][minute]++;
    }

    @Override
    public void sampleDelay() {
        sampledForDelays++;
    }
}
