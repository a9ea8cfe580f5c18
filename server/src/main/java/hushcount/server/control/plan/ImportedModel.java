package hushcount.server.control.plan;

import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.util.Optional;

/**
 * A plan learns from the day before. But a cluster's first day is planned when it is created, and is usually spent on setting it up.
 * So the plan after that learns from the last imported day, if that is recent.
 */
final class ImportedModel {
    private static final int MOST_DAYS_BEFORE = 7;

    private ImportedModel() {}

    static Optional<Day> forPlanOf(int day, View view) {
        int first = view.firstLiveDay();
        if (day != first + 1 || !view.hasUnbrokenHistory()) {
            return Optional.empty();
        }
        return view.schedule().days().reversed().stream()
                .takeWhile(earlier -> earlier.number()
                        >= Math.max(first - MOST_DAYS_BEFORE, view.schedule().firstRetainedDay()))
                .filter(earlier -> earlier.importedInput() != null)
                .findFirst();
    }
}
