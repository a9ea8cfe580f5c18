package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogsTest {
    private static double pressureOfCountersBehindFor(int seconds) {
        Backlogs backlogs = new Backlogs(List.of());
        backlogs.watchCounters(() -> Duration.ofSeconds(seconds));
        return backlogs.pressures().counters();
    }

    @Test
    void countersThatStayBehindSlowEventsMoreAndMore() {
        assertThat(pressureOfCountersBehindFor(0)).isZero();
        assertThat(pressureOfCountersBehindFor(15)).isStrictlyBetween(1.0, pressureOfCountersBehindFor(30));
    }

    @Test
    @KnownBug(ids = "G15", shownBy = "the pressure of a burst")
    void aBurstIsSlowedBeforeItDelaysAReleaseBySeconds() {
        assertThat(pressureOfCountersBehindFor(8)).as("the pressure of a burst").isGreaterThan(1);
    }
}
