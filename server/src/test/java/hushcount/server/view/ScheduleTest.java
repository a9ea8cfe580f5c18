package hushcount.server.view;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.server.settings.Lateness;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScheduleTest {
    private static final int DAYS = 400;
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);

    private int daysLookedAt;

    /** The even days. */
    private final List<Day> days = new AbstractList<>() {
        @Override
        public Day get(int index) {
            daysLookedAt++;
            DayPlan plan = new DayPlan(2 * index, CALIBRATION, new DaySecret("1".repeat(64)));
            return new Day(plan, Lateness.of(Duration.ZERO), Duration.ZERO, false, null);
        }

        @Override
        public int size() {
            return DAYS;
        }
    };

    @Test
    void aDayIsFoundWithoutAWalkThroughTheOthers() {
        Schedule schedule = new Schedule(1, 0, 0, days);
        for (int number = -1; number <= 2 * DAYS; number++) {
            daysLookedAt = 0;

            assertThat(schedule.day(number).map(Day::number).orElse(null))
                    .isEqualTo(number % 2 == 0 && number < 2 * DAYS ? number : null);
            assertThat(daysLookedAt).isLessThanOrEqualTo(10);
        }
    }
}
