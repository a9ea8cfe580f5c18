package hushcount.server.control;

import hushcount.formats.Minutes;
import hushcount.server.view.ClusterClock;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Puts off the expiry of days while the time is in doubt, since erasing cannot be undone. It is in doubt while one of the
 * controller's clocks is far behind, and for some hours after a gap of days, which clocks that are all ahead make too.
 */
final class ExpiryGuard {
    static final Duration LONG_GAP = Duration.ofDays(2);
    static final Duration AFTER_GAP = Duration.ofHours(6);
    private static final Duration FAR_BEHIND = Duration.ofHours(1);

    private final ClusterClock clock;
    private long calmSinceMillis;
    private boolean sawGap;

    ExpiryGuard(ClusterClock clock, long steadyMillis) {
        this.clock = clock;
        calmSinceMillis = steadyMillis;
    }

    /** @param lagMillis how far the releases are behind the clocks */
    void observe(long lagMillis, long steadyMillis) {
        if (clock.flows() && lagMillis > LONG_GAP.toMillis()) {
            sawGap = true;
            calmSinceMillis = steadyMillis;
        }
    }

    /** A publication, less the days that it would let expire by a doubtful time. */
    ControllerState review(ControllerState before, ControllerState published, long steadyMillis) {
        int retained = before.schedule().firstRetainedDay();
        return published.schedule().firstRetainedDay() == retained
                        || ((!sawGap || isCalm(steadyMillis)) && allClocksShowTheDay(published))
                ? published
                : published.with(published.schedule().retainingFrom(retained));
    }

    /** Makes up for an expiry that this leader or an earlier one has put off. Today's orders wait for midnight. */
    Optional<ControllerState> catchUp(ControllerState state, long steadyMillis) {
        boolean due = clock.flows()
                && isCalm(steadyMillis)
                && !state.progress().halted()
                && !Calendar.awaitsResumption(state)
                && state.policy().settingsChanged().isBefore(midnightOf(state))
                && allClocksShowTheDay(state);
        return Optional.of(due ? Retention.expire(state) : state).filter(next -> next.version() != state.version());
    }

    private boolean isCalm(long steadyMillis) {
        return steadyMillis - calmSinceMillis >= AFTER_GAP.toMillis();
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
