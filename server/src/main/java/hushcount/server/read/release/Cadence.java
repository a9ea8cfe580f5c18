package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import java.time.DayOfWeek;
import java.time.LocalDate;

/** How a series is cut into periods. They follow a zone's calendar and clocks, so a day may have 23 or 25 hours. */
public record Cadence(int amount, Unit unit) {
    /** Weeks start on Monday and months on their first day. Several days start on the series' own first. */
    public enum Unit {
        MINUTES,
        WEEKS,
        MONTHS
    }

    private static final int MOST_DAYS = 400;

    public Cadence {
        if (unit == Unit.MINUTES && Minutes.PER_DAY % amount != 0 && amount % Minutes.PER_DAY != 0) {
            throw new Refusal(
                    400, "per must divide a day, as 15m and 1h do, or be whole days, weeks or months: 7d, 1w, 1mo.");
        }
        if (leastMinutes(amount, unit) > MOST_DAYS * Minutes.PER_DAY) {
            throw new Refusal(400, "per must be at most 400 days.");
        }
    }

    private static long leastMinutes(long amount, Unit unit) {
        return amount
                * switch (unit) {
                    case MINUTES -> 1;
                    case WEEKS -> 7 * Minutes.PER_DAY;
                    case MONTHS -> 28 * Minutes.PER_DAY;
                };
    }

    public int leastMinutes() {
        return (int) leastMinutes(amount, unit);
    }

    /** The first minute of the first period of a series that starts at this one. */
    public int startOf(int minute, LocalDays days) {
        if (dividesDay()) {
            int start = minute;
            while (!beginsPeriod(start, days)) {
                start--;
            }
            return start;
        }
        LocalDate date = days.dateOf(minute);
        return days.firstMinuteOf(
                switch (unit) {
                    case MINUTES -> date;
                    case WEEKS -> date.with(DayOfWeek.MONDAY);
                    case MONTHS -> date.withDayOfMonth(1);
                });
    }

    /** The first minute of the period after the one that starts at this one. */
    int after(int start, LocalDays days) {
        if (dividesDay()) {
            int next = start + 1;
            while (!beginsPeriod(next, days)) {
                next++;
            }
            return next;
        }
        LocalDate date = days.dateOf(start);
        return days.firstMinuteOf(
                unit == Unit.MONTHS ? date.plusMonths(amount) : date.plusDays(leastMinutes() / Minutes.PER_DAY));
    }

    private boolean dividesDay() {
        return leastMinutes() < Minutes.PER_DAY;
    }

    /** The clocks show a multiple of the length, or have just jumped over one. */
    private boolean beginsPeriod(int minute, LocalDays days) {
        int shown = days.onWallClock(minute);
        return Math.floorMod(shown, amount) == 0
                || Math.floorDiv(shown, amount) != Math.floorDiv(days.onWallClock(minute - 1), amount);
    }
}
