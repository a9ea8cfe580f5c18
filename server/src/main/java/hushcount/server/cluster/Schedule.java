package hushcount.server.cluster;

import hushcount.privacy.Parameters;
import java.util.List;
import java.util.Optional;

/**
 * The retained days and the frozen future ones, in order.
 *
 * @param firstMinute the first minute that was ever open
 * @param firstRetainedDay files of earlier days are to be deleted
 * @param expired what the days that were deleted or lost have spent, which neither gives back
 */
public record Schedule(long version, int firstMinute, int firstRetainedDay, List<Day> days, List<Spending> expired) {
    /** Days that follow each other under the same parameters. */
    public record Spending(int firstDay, int lastDay, Parameters parameters) {}

    /** One in which no day has expired. */
    public Schedule(long version, int firstMinute, int firstRetainedDay, List<Day> days) {
        this(version, firstMinute, firstRetainedDay, days, List.of());
    }

    /** What all days have spent or will spend, on record or not. */
    public SpentBudget spent() {
        return SpentBudget.of(expired).union(plansBefore(Integer.MAX_VALUE));
    }

    /** What {@code expired} becomes when the days before one are deleted. */
    public List<Spending> expiredBefore(int end) {
        return SpentBudget.of(expired).union(plansBefore(end)).entries();
    }

    private SpentBudget plansBefore(int end) {
        return SpentBudget.of(days.stream()
                .filter(day -> day.number() < end)
                .map(Day::spending)
                .toList());
    }

    public Optional<Day> day(int number) {
        return days.reversed().stream().filter(day -> day.number() == number).findFirst();
    }
}
