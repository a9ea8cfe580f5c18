package hushcount.server.cluster;

import hushcount.privacy.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The retained days and the frozen future ones, in order.
 *
 * @param firstMinute the first minute that was ever open
 * @param firstRetainedDay files of earlier days are to be deleted
 * @param expired what the days before it spent, which deleting them does not give back
 */
public record Schedule(long version, int firstMinute, int firstRetainedDay, List<Day> days, List<Spending> expired) {
    /** Days that follow each other under the same parameters. */
    public record Spending(int firstDay, int lastDay, Parameters parameters) {}

    /** One in which no day has expired. */
    public Schedule(long version, int firstMinute, int firstRetainedDay, List<Day> days) {
        this(version, firstMinute, firstRetainedDay, days, List.of());
    }

    /** What the days before one spent, expired or not, in order. */
    public List<Spending> spendingBefore(int end) {
        List<Spending> spent = new ArrayList<>(expired);
        for (Day day : days.stream().filter(day -> day.number() < end).toList()) {
            Parameters parameters = day.plan().calibration().parameters();
            boolean goesOn = !spent.isEmpty()
                    && spent.getLast().lastDay() + 1 == day.number()
                    && spent.getLast().parameters().equals(parameters);
            spent.add(new Spending(goesOn ? spent.removeLast().firstDay() : day.number(), day.number(), parameters));
        }
        return List.copyOf(spent);
    }

    public Optional<Day> day(int number) {
        return days.reversed().stream().filter(day -> day.number() == number).findFirst();
    }
}
