package hushcount.bench.faults.history;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** How old an event may be on arrival, which can change at a midnight. All times are in milliseconds. */
public final class Lateness {
    private final NavigableMap<Long, Long> byStart = new ConcurrentSkipListMap<>();

    /** Whether an event also counts all through its own day, until the first change. */
    private final boolean wholeDay;

    public Lateness(long first) {
        this(first, false);
    }

    public Lateness(long first, boolean wholeDay) {
        this.wholeDay = wholeDay;
        byStart.put(Long.MIN_VALUE, first);
    }

    public void change(long midnight, long lateness) {
        byStart.put(midnight, lateness);
    }

    public long at(long clock) {
        return Objects.requireNonNull(byStart.floorEntry(clock)).getValue();
    }

    /** Whether an event of that time is late at any moment between two readings of the clock. */
    public boolean mayRefuse(long time, long fromClock, long toClock) {
        return isLate(time, toClock)
                || byStart.keySet().stream()
                        .anyMatch(change -> change > fromClock && change <= toClock && isLate(time, change - 1));
    }

    /** The last reading of the clock at which an event of that time is not late. */
    public long lastChance(long time) {
        long last = time;
        for (Map.Entry<Long, Long> period : byStart.entrySet()) {
            long expiry = time + period.getValue();
            last = expiry >= period.getKey() ? expiry : Math.min(last, period.getKey() - 1);
        }
        return acceptsAllDay(time) ? Math.max(last, endOfDay(time)) : last;
    }

    private boolean isLate(long time, long clock) {
        return time < clock - at(clock) && !(acceptsAllDay(time) && clock <= endOfDay(time));
    }

    private boolean acceptsAllDay(long time) {
        return wholeDay && Objects.equals(byStart.floorKey(time), byStart.firstKey());
    }

    private static long endOfDay(long time) {
        long day = Duration.ofDays(1).toMillis();
        return (Math.floorDiv(time, day) + 1) * day - 1;
    }

    @Override
    public String toString() {
        return byStart.values().toString();
    }
}
