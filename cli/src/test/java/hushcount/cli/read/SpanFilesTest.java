package hushcount.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class SpanFilesTest {
    private static final Instant HOURS_END = Instant.parse("2026-03-06T00:59:00Z");
    private static final Instant ABANDONED = Instant.parse("2026-03-06T01:19:00Z");

    @Test
    void theChangeOfASpanThatWasCutShortStartsWithTheSpan() {
        assertThat(SpanFiles.partOf(ABANDONED, 60, "1h", _ -> true)).contains(new SpanFiles.Part(ABANDONED, "20m"));
        assertThat(SpanFiles.partOf(ABANDONED, 1440, "1d", _ -> true)).contains(new SpanFiles.Part(ABANDONED, "80m"));
    }

    @Test
    void anHourlyRollupGivesItsLastReleaseOfAnAbandonedDayOnce() {
        assertThat(SpanFiles.partOf(ABANDONED, 1440, null, HOURS_END::equals))
                .contains(new SpanFiles.Part(HOURS_END, null));
        assertThat(SpanFiles.partOf(ABANDONED, 60, null, HOURS_END::equals)).isEmpty();
    }
}
