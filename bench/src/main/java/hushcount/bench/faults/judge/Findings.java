package hushcount.bench.faults.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The violations and missed targets in a history: how many of each kind, and the first few in words. */
public final class Findings {
    public enum Promise {
        P1_ONE_VALUE,
        P2_EXACTLY_ONCE,
        P3_WHOLE_AND_IN_ORDER,
        P4_CAPS,
        P5_BUDGET,
        LATEST_NEVER_GOES_BACK,
        REFUSALS_ARE_JUSTIFIED,
        DOCUMENTED_ANSWERS,
        VERDICT_TOTALS,
        RECOVERY
    }

    /** Claims about seconds, which a starved machine can miss through no fault of the product's. */
    enum Target {
        SERVICE_IN_TIME,
        RETRY_IN_TIME,
        TOTALS_KEPT
    }

    private static final int EXAMPLES_OF_EACH = 8;

    private final Map<Promise, Integer> counts = new EnumMap<>(Promise.class);
    private final Map<Target, Integer> misses = new EnumMap<>(Target.class);
    private final List<String> examples = new ArrayList<>();

    public void add(Promise broken, String how) {
        if (counts.merge(broken, 1, Integer::sum) <= EXAMPLES_OF_EACH) {
            examples.add("VIOLATION " + broken + ": " + how);
        }
    }

    void add(Target missed, String how) {
        if (misses.merge(missed, 1, Integer::sum) <= EXAMPLES_OF_EACH) {
            examples.add("MISSED " + missed + ": " + how);
        }
    }

    /** An untimed run is forgiven its missed targets. */
    public boolean passes(boolean untimed) {
        return counts.isEmpty() && (untimed || misses.isEmpty());
    }

    public Map<Target, Integer> misses() {
        return misses;
    }

    public Map<Promise, Integer> counts() {
        return counts;
    }

    public List<String> examples() {
        return examples;
    }
}
