package hushcount.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpanEndsTest {
    @Test
    void eachFinishedDayGivesItsLastReleaseEvenIfItWasAbandoned() throws IOException {
        List<String> written = new ArrayList<>();
        SpanEnds ends = new SpanEnds(1440, _ -> false, minute -> written.add(minute.toString()));
        for (int minute = 0; minute < 3 * 1440 + 5; minute++) {
            if (minute >= 1500 && minute < 2880) {
                ends.passUnpublished(Instant.ofEpochSecond(60L * minute));
            } else {
                ends.write(Instant.ofEpochSecond(60L * minute));
            }
        }
        assertThat(written).containsExactly("1970-01-01T23:59:00Z", "1970-01-02T00:59:00Z", "1970-01-03T23:59:00Z");
    }

    @Test
    void aDayThatIsLostWhileItsLastReleaseWaitsGivesNone() throws IOException {
        List<Instant> written = new ArrayList<>();
        Instant lost = Instant.parse("2026-03-04T15:59:00Z");
        Instant nextDay = Instant.parse("2026-03-05T23:59:00Z");
        SpanEnds ends = new SpanEnds(1440, lost::equals, written::add);
        ends.write(lost);
        ends.passUnpublished(lost.plusSeconds(60));
        ends.passUnpublished(lost.plusSeconds(120));
        ends.write(nextDay);
        assertThat(written).containsExactly(nextDay);
    }
}
