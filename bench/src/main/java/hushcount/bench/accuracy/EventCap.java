package hushcount.bench.accuracy;

import hushcount.cli.plan.Bounding;
import hushcount.cli.plan.Diary;

/** The baselines' bounding: a listener's first {@code events} events, leaving out those past {@code perKey} on a key. */
public record EventCap(int events, int perKey) implements Bounding {
    @Override
    public void bound(Diary diary, int[] keyStates, boolean[] counted) {
        int taken = 0;
        for (int event = 0; event < diary.size(); event++) {
            counted[event] = taken < events && keyStates[diary.firstOnKey(event)]++ < perKey;
            taken += counted[event] ? 1 : 0;
        }
    }

    @Override
    public String toString() {
        return events + " events, " + perKey + " per key";
    }

    /** The largest L2 norm of a listener's counts by key. */
    double sensitivity() {
        int fullKeys = events / perKey;
        int rest = events % perKey;
        return Math.sqrt((double) fullKeys * perKey * perKey + rest * rest);
    }
}
