package hushcount.server.settings;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import hushcount.formats.Minutes;
import java.time.Duration;

/**
 * How old an event may be and still count.
 *
 * <p>An event counts no earlier than in its own minute, and ledgers keep a day's ids until that day's end plus the limit. So they
 * know of every event of the open day whether it has counted, and can accept all of those at no cost in memory. Only yesterday's
 * events need a limit, because yesterday's listeners must be erased.
 *
 * @param limit no younger event is late. A day's listeners are erased this long after its end.
 * @param wholeDay whether older events count too while their own UTC day is open; never below level 6
 */
public record Lateness(Duration limit, boolean wholeDay) {
    private static final Duration AFTER_THE_DAY = Duration.ofHours(1);

    /** Any event of the open day, and any of the last hour. */
    public static final Lateness DAY = new Lateness(AFTER_THE_DAY, true);

    static final String DAY_WORD = "day";

    public Lateness {
        if (limit.isNegative() || limit.compareTo(Duration.ofDays(1)) > 0) {
            throw new IllegalArgumentException("time.lateness must be \"day\", or between 0 and 24h");
        }
        if (wholeDay && !limit.equals(AFTER_THE_DAY)) {
            throw new IllegalArgumentException("a whole day's lateness has a limit of an hour");
        }
    }

    public static Lateness of(Duration limit) {
        return new Lateness(limit, false);
    }

    /** How far behind the clock an event may be, when the clock shows this time. */
    public Duration at(long clockMillis) {
        long sinceMidnight = clockMillis - Minutes.startMillis(Minutes.firstOf(Minutes.day(Minutes.of(clockMillis))));
        return Duration.ofMillis(Math.max(limit.toMillis(), wholeDay ? sinceMidnight : 0));
    }

    /** As a settings file has it. */
    String spelt() {
        return wholeDay ? DAY_WORD : Durations.format(limit);
    }

    /** A limit alone is stored as stored formats 1 to 5 have it. */
    @JsonValue
    String stored() {
        return wholeDay ? DAY_WORD : limit.toString();
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Lateness fromStored(String text) {
        return text.equals(DAY_WORD) ? DAY : of(Duration.parse(text));
    }
}
