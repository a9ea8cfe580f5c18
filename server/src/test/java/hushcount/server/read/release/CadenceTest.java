package hushcount.server.read.release;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CadenceTest {
    @ParameterizedTest
    @CsvSource({
        // The clocks go forward on 8 March and back on 1 November.
        "America/New_York, 1440, MINUTES, 2026-03-07T23:30-05:00, 03-07T00:00:00-05:00 03-08T00:00:00-05:00 03-09T00:00:00-04:00",
        "America/New_York, 1, WEEKS, 2026-03-08T23:30-04:00, 03-02T00:00:00-05:00 03-09T00:00:00-04:00 03-16T00:00:00-04:00",
        "America/New_York, 60, MINUTES, 2026-11-01T01:30-04:00, 11-01T01:00:00-04:00 11-01T01:00:00-05:00 11-01T02:00:00-05:00",
        "America/New_York, 360, MINUTES, 2026-11-01T05:30-05:00, 11-01T00:00:00-04:00 11-01T06:00:00-05:00 11-01T12:00:00-05:00",
        "America/New_York, 120, MINUTES, 2026-03-08T01:00-05:00, 03-08T00:00:00-05:00 03-08T03:00:00-04:00 03-08T04:00:00-04:00",
        // Santiago has no midnight on 6 September.
        "America/Santiago, 1440, MINUTES, 2026-09-05T12:00-04:00, 09-05T00:00:00-04:00 09-06T01:00:00-03:00 09-07T00:00:00-03:00",
        "Asia/Kathmandu, 60, MINUTES, 2026-03-06T00:00Z, 03-06T05:00:00+05:45 03-06T06:00:00+05:45 03-06T07:00:00+05:45",
        "Pacific/Auckland, 1, MONTHS, 2026-02-28T12:00Z, 03-01T00:00:00+13:00 04-01T00:00:00+13:00 05-01T00:00:00+12:00",
        "UTC, 10080, MINUTES, 2026-03-06T12:00Z, 03-06T00:00:00Z 03-13T00:00:00Z 03-20T00:00:00Z"
    })
    void periodsFollowTheZonesClocks(ZoneId zone, int amount, Cadence.Unit unit, OffsetDateTime from, String starts) {
        Cadence cadence = new Cadence(amount, unit);
        LocalDays days = new LocalDays(zone);

        int first = cadence.startOf(Minutes.of(from.toInstant().toEpochMilli()), days);

        assertThat(IntStream.iterate(first, start -> cadence.after(start, days))
                        .limit(3)
                        .mapToObj(start -> days.format(start).replace("2026-", "")))
                .containsExactly(starts.split(" "));
    }
}
