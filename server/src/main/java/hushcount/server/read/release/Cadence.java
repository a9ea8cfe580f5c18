package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import java.time.DayOfWeek;
import java.time.LocalDate;

/** How a series is cut into periods. They start at midnight UTC, or a whole number of periods after it. */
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

    int leastMinutes() {
        return (int) leastMinutes(amount, unit);
    }

    /** The first minute of the first period of a series that starts at this one. */
    int startOf(int minute) {
        return switch (unit) {
            case MINUTES -> minute - Math.floorMod(minute, Math.min(amount, Minutes.PER_DAY));
            case WEEKS -> firstOf(dateOf(minute).with(DayOfWeek.MONDAY));
            case MONTHS -> firstOf(dateOf(minute).withDayOfMonth(1));
        };
    }

    /** The first minute of the period after the one that starts at this one. */
    int after(int start) {
        return unit == Unit.MONTHS ? firstOf(dateOf(start).plusMonths(amount)) : start + leastMinutes();
    }

    private static LocalDate dateOf(int minute) {
        return LocalDate.ofEpochDay(Minutes.day(minute));
    }

    private static int firstOf(LocalDate date) {
        return Minutes.firstOf(Math.toIntExact(date.toEpochDay()));
    }
}
