package hushcount.server.control.release;

import hushcount.formats.Minutes;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.ClusterClock;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Puts off the expiry of days while the time is in doubt, since erasing cannot be undone. It is in doubt while one of the
 * controller's clocks is far behind, and for some hours after a gap of days, which clocks that are all ahead make too.
 * What is left of those hours is in the log. Each leader counts it down by its monotonic clock, so no further leap shortens it.
 */
public final class ExpiryGuard {
    static final Duration LONG_GAP = Duration.ofDays(2);
    static final Duration AFTER_GAP = Duration.ofHours(6);
    private static final Duration FAR_BEHIND = Duration.ofHours(1);

    private final ClusterClock clock;
    private final long leadsSinceMillis;
    private long countedUntilMillis;

    public ExpiryGuard(ClusterClock clock, long steadyMillis) {
        this.clock = clock;
        leadsSinceMillis = steadyMillis;
        countedUntilMillis = steadyMillis;
    }

    /**
     * Begins the wait, or counts it down.
     *
     * @param lagMillis how far the releases are behind the clocks
     */
    public Optional<ControllerState> observe(ControllerState state, long lagMillis, long steadyMillis) {
        int before = state.policy().expiryWaitMinutes();
        long left;
        if (clock.flows() && lagMillis > LONG_GAP.toMillis()) {
            countedUntilMillis = steadyMillis;
            left = AFTER_GAP.toMinutes();
        } else {
            long passed = Duration.ofMillis(steadyMillis - countedUntilMillis).toMinutes();
            countedUntilMillis += Duration.ofMinutes(passed).toMillis();
            left = Math.max(0, before - passed);
        }
        return left == before
                ? Optional.empty()
                : Optional.of(state.with(state.policy().withExpiryWait((int) left)));
    }

    /** A publication, less the days that it would let expire by a doubtful time. */
    public ControllerState review(ControllerState before, ControllerState published) {
        int retained = before.schedule().firstRetainedDay();
        return published.schedule().firstRetainedDay() == retained || (!waits(before) && allClocksShowTheDay(published))
                ? published
                : published.with(published.schedule().retainingFrom(retained));
    }

    /** Makes up for an expiry that this leader or an earlier one has put off. Today's orders wait for midnight. */
    public Optional<ControllerState> catchUp(ControllerState state, long steadyMillis) {
        boolean due = clock.flows()
                && !waits(state)
                // After a restart, the one right clock may not have answered yet.
                && steadyMillis - leadsSinceMillis >= AFTER_GAP.toMillis()
                && !state.progress().halted()
                && !state.awaitsResumption()
                && state.policy().settingsChanged().isBefore(midnightOf(state))
                && allClocksShowTheDay(state);
        return Optional.of(due ? Retention.expire(state) : state).filter(next -> next.version() != state.version());
    }

    /** A cluster that is created again has no lag, so only its backup's age shows the gap. */
    public static ControllerState afterRestoring(Instant taken, ControllerState state, long nowMillis) {
        boolean showsGap = state.progress().published() == null
                && state.progress().testClockMillis() == 0
                && nowMillis - taken.toEpochMilli() > LONG_GAP.toMillis();
        return showsGap && !waits(state)
                ? state.with(state.policy().withExpiryWait((int) AFTER_GAP.toMinutes()))
                : state;
    }

    public static boolean waits(ControllerState state) {
        return state.policy().expiryWaitMinutes() > 0;
    }

    private boolean allClocksShowTheDay(ControllerState state) {
        return clock.allHaveReached(
                midnightOf(state).minus(FAR_BEHIND).toEpochMilli(),
                state.topology().roster().controller().members());
    }

    private static Instant midnightOf(ControllerState state) {
        return Instant.ofEpochMilli(
                Minutes.startMillis(Minutes.firstOf(Minutes.day(state.progress().nextMinute()))));
    }
}
