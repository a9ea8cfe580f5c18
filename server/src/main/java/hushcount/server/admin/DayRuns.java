package hushcount.server.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A set of days that stays short in a report, even if it has years of them. */
public record DayRuns(List<Run> runs) {
    public static final DayRuns NONE = new DayRuns(List.of());

    public record Run(int first, int last) {}

    public static DayRuns of(Collection<Integer> days) {
        List<Run> runs = new ArrayList<>();
        for (int day : days.stream().sorted().toList()) {
            boolean follows = !runs.isEmpty() && runs.getLast().last() == day - 1;
            runs.add(new Run(follows ? runs.removeLast().first() : day, day));
        }
        return new DayRuns(runs);
    }

    public boolean contains(int day) {
        return runs.stream().anyMatch(run -> run.first() <= day && day <= run.last());
    }
}
