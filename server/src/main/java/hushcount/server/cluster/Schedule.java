package hushcount.server.cluster;

import java.util.List;
import java.util.Optional;

/**
 * The retained days and the frozen future ones, in order.
 *
 * @param firstMinute the first minute that was ever open
 * @param firstRetainedDay files of earlier days are to be deleted
 */
public record Schedule(long version, int firstMinute, int firstRetainedDay, List<Day> days) {
    public Optional<Day> day(int number) {
        return days.reversed().stream().filter(day -> day.number() == number).findFirst();
    }
}
