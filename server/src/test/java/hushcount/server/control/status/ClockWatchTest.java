package hushcount.server.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.TestClock;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ClockWatchTest {
    private final ControllerState state = new PaperCluster(3, 0).state;
    private final ClockWatch watch = new ClockWatch(_ -> OptionalLong.of(0));

    @Test
    void aMinuteThatTheClocksDoNotEndIsWithheld() {
        watch.observe(state, 0);
        assertThat(watch.withheld(state, Minutes.MILLIS)).isNull();
        assertThat(watch.withheld(state, 2 * Minutes.MILLIS).reason()).contains("clocks");
    }

    @Test
    void anAbandonedDayAndATestClockMayStandStill() {
        ControllerState abandoned = Calendar.abandon(
                state,
                Minutes.day(PaperCluster.FIRST_MINUTE),
                state.topology().roster().nodes());
        watch.observe(abandoned, 0);
        assertThat(watch.withheld(abandoned, 2 * Minutes.MILLIS)).isNull();

        ClockWatch standing = new ClockWatch(new TestClock(0, state::progress));
        standing.observe(state, 0);
        assertThat(standing.withheld(state, 2 * Minutes.MILLIS)).isNull();
    }
}
