package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * How long the next plan waits for the day before's release of 22:55. A day cannot take events without its plan, so stalled
 * releases or counters hold it up for seconds only.
 */
final class PlanPatience {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Environment env;
    private final Set<Integer> skippedDays = new HashSet<>();
    private int awaitedMinute = -1;
    private int nextMinute;
    private long sinceNanos;

    PlanPatience(Environment env) {
        this.env = env;
    }

    static int releaseOf(int day) {
        return Minutes.firstOf(day) + Activity.MINUTE;
    }

    /** It starts again with each release on the way to the day's. Returns whether it did. */
    boolean await(ControllerState state, int day) {
        int reached = Math.min(state.progress().nextMinute(), releaseOf(day) + 1);
        boolean afresh = releaseOf(day) != awaitedMinute || reached != nextMinute;
        if (afresh) {
            awaitedMinute = releaseOf(day);
            nextMinute = reached;
            sinceNanos = env.nanoTime();
        }
        return afresh;
    }

    /** How many times over it has run out; 0 while it lasts. */
    long timesSpent() {
        return (env.nanoTime() - sinceNanos) / PATIENCE.toNanos();
    }

    void noteUnplanned(int day, long nowMillis) {
        if (day < Minutes.day(Minutes.of(nowMillis))) {
            skippedDays.add(day);
        }
    }

    /** Whether a day was over before it had a plan, as when a test clock jumps, and so had no events. */
    boolean wasSkipped(int day) {
        return skippedDays.contains(day);
    }
}
