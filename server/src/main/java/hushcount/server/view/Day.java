package hushcount.server.view;

import hushcount.privacy.DayPlan;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A day's frozen plan and rules. It holds the day's secret, which ledgers must not log.
 *
 * @param closed whether the day has ended, whole or abandoned
 * @param closing the last publication of a closed day; null while it is open, or if it was abandoned before its first
 */
public record Day(
        DayPlan plan,
        Duration lateness,
        Duration earliness,
        boolean closed,
        @Nullable Publication closing) {
    public int number() {
        return plan.day();
    }

    public Schedule.Spending spending() {
        return new Schedule.Spending(number(), number(), plan.calibration().parameters());
    }
}
