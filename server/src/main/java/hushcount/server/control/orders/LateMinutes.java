package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Lateness;
import hushcount.server.view.Incident;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Which minutes of a backlog cannot count any more, by the clock and the settings alone. */
record LateMinutes(ControllerState state) {
    /** No shorter gap is an outage. The first unpublished minute of a healthy cluster may have begun almost this long ago. */
    static final long SHORTEST_MILLIS = Duration.ofMinutes(2).toMillis();

    private static final long RECONNECT_MILLIS = Duration.ofMinutes(1).toMillis();

    /** Producers are taken to send their backlog in order, this many times as fast as it arose. A cluster is sized for such a spike. */
    private static final int CATCH_UP_SPEED = 3;

    /** When an event is presumed to be sent, of a backlog that began at one time and could be sent from another. */
    static long sentAt(long happenedMillis, long sinceMillis, long reopenedMillis) {
        return reopenedMillis + RECONNECT_MILLIS + (happenedMillis - sinceMillis) / CATCH_UP_SPEED;
    }

    /** Those that will be late when they are presumed to be sent. */
    Optional<Incident> whenSent(long sinceMillis, int lastMinute, long reopenedMillis) {
        IntSummaryStatistics late = IntStream.rangeClosed(Minutes.of(sinceMillis), lastMinute)
                .filter(minute -> {
                    long happened = Math.max(sinceMillis, Minutes.startMillis(minute));
                    return happened < horizonAt(sentAt(happened, sinceMillis, reopenedMillis));
                })
                .summaryStatistics();
        return late.getCount() == 0
                ? Optional.empty()
                : Optional.of(new Incident(late.getMin(), late.getMax(), Map.of()));
    }

    /** Those that are late already, and the rest of their last hour as far as it has passed, so that the incident seldom changes. */
    Optional<Incident> since(long sinceMillis, long nowMillis) {
        long horizon = horizonAt(nowMillis);
        if (sinceMillis >= horizon || nowMillis - sinceMillis < SHORTEST_MILLIS) {
            return Optional.empty();
        }
        int lastLate = Minutes.of(horizon - 1);
        int last = Math.min(lastLate - lastLate % 60 + 59, Minutes.of(nowMillis));
        return Optional.of(new Incident(Minutes.of(sinceMillis), last, Map.of()));
    }

    /** Earlier events are late at that time. */
    private long horizonAt(long millis) {
        return millis
                - state.schedule()
                        .day(Minutes.day(Minutes.of(millis)))
                        .map(day -> day.ordered().parameters().keepsIdsAllDay()
                                ? day.lateness()
                                : Lateness.of(day.lateness().limit()))
                        .orElse(state.policy().settings().lateness())
                        .at(millis)
                        .toMillis();
    }
}
