package hushcount.server.counter;

import hushcount.formats.Minutes;
import hushcount.server.counter.Pulls.Arrival;
import java.time.Duration;
import java.util.Collection;

/**
 * Lets rows gather between two rounds of counting. A shard that takes thousands at once has its directories in the cache
 * for most of them, and the feed has fewer messages. Nothing waits near a minute's end, on a test clock, or in a backlog.
 */
final class Gathering {
    private static final long ROUND_MILLIS = 250;
    private static final long CLOSING_MILLIS = 3_000;

    private long lastRoundMillis;

    Duration left(Collection<Arrival> waiting, long nowMillis) {
        long left = lastRoundMillis + ROUND_MILLIS - nowMillis;

        boolean waits = left > 0
                && left <= ROUND_MILLIS
                && !waiting.isEmpty()
                && waiting.stream().allMatch(arrival -> mayWait(arrival, nowMillis));
        return Duration.ofMillis(waits ? left : 0);
    }

    void took(Collection<Arrival> arrivals, long nowMillis) {
        if (!arrivals.isEmpty()) {
            lastRoundMillis = nowMillis;
        }
    }

    static boolean mayWait(Arrival arrival, long nowMillis) {
        int minute = Minutes.of(nowMillis + CLOSING_MILLIS);
        return arrival.isMidMinute() && arrival.from().openMinute() == minute && !arrival.isFull();
    }
}
