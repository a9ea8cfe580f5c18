package hushcount.server.control.plan;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Activity;
import hushcount.server.control.state.ControllerState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * How long the next plan waits for the day before's release of 22:55, and for reading it. Until shortly before the day's first
 * events may come, it waits whatever happens, so that no passing fault or load decides a plan. After that it waits for seconds only, since a day takes no events without one.
 */
final class PlanPatience {
    private static final Duration LAST_CHANCE = Duration.ofSeconds(10);
    private static final Duration BEFORE_FIRST_EVENTS = Duration.ofMinutes(5);
    private static final Duration LEAST_BETWEEN_TRIES = Duration.ofMillis(500);
    private static final Duration MOST_BETWEEN_TRIES = Duration.ofSeconds(30);

    private final Environment env;
    private final Set<Integer> skippedDays = new HashSet<>();
    private int awaitedMinute = -1;
    private int nextMinute;
    private long sinceNanos;
    private long retryAtNanos;

    PlanPatience(Environment env) {
        this.env = env;
    }

    static int releaseOf(int day) {
        return Minutes.firstOf(day) + Activity.MINUTE;
    }

    /**
     * It starts again when the day's release comes. On a test clock, which keeps no live events waiting and may jump by hours, it also
     * does with each release on the way. Returns whether it did.
     */
    boolean await(ControllerState state, int day) {
        int reached = Math.min(state.progress().nextMinute(), releaseOf(day) + 1);
        boolean advanced = reached != nextMinute
                && (reached > releaseOf(day) || state.progress().testClockMillis() != 0);
        boolean afresh = releaseOf(day) != awaitedMinute || advanced;
        if (afresh) {
            awaitedMinute = releaseOf(day);
            nextMinute = reached;
            sinceNanos = env.nanoTime();
            retryAtNanos = sinceNanos;
        }
        return afresh;
    }

    /** How many times over it has run out; 0 while it lasts. */
    long timesSpent(ControllerState state, long nowMillis) {
        Duration lead = state.policy().settings().earliness().plus(BEFORE_FIRST_EVENTS);
        boolean hurried =
                nowMillis + lead.toMillis() >= Minutes.startMillis(Minutes.firstOf(Minutes.day(awaitedMinute) + 1));
        return hurried ? (env.nanoTime() - sinceNanos) / LAST_CHANCE.toNanos() : 0;
    }

    boolean hasWaited(Duration time) {
        return env.nanoTime() - sinceNanos >= time.toNanos();
    }

    /** Whether to read again now. Tries grow rarer, since they add to the load that may have failed them. */
    boolean takeTry() {
        long now = env.nanoTime();
        if (now - retryAtNanos < 0) {
            return false;
        }
        retryAtNanos =
                now + Math.clamp((now - sinceNanos) / 8, LEAST_BETWEEN_TRIES.toNanos(), MOST_BETWEEN_TRIES.toNanos());
        return true;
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
