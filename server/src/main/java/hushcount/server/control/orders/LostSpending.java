package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import hushcount.server.view.Schedule.Spending;
import hushcount.server.view.SpentBudget;
import hushcount.server.view.View;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a backup adds to a cluster's account of its budget. The days between the backup and the loss are charged at the
 * backup's settings, and marked as unrecorded, since the settings may have changed.
 */
final class LostSpending {
    private final ControllerBackup backup;
    private final View view;
    private final Schedule schedule;
    private final NavigableMap<Integer, ?> backedUp;
    private final SpentBudget accounted;
    private final int lastLostDay;

    LostSpending(ControllerBackup backup, View view, long nowMillis) {
        this.backup = backup;
        this.view = view;
        schedule = view.schedule();
        backedUp = SpentBudget.of(backup.spending()).byDay();
        accounted = SpentBudget.of(schedule.expired());
        lastLostDay = view.progress().halted()
                ? Minutes.day(Minutes.of(nowMillis))
                : Minutes.day(view.progress().nextMinute()) - 1;
    }

    /** The next schedule, unless the backup has nothing new. */
    Optional<Schedule> merged() {
        SpentBudget lost = charges();
        boolean known = schedule.spent().union(lost).equals(schedule.spent())
                && setOf(unrecordedDays()).equals(setOf(view.unrecordedDaysThrough(lastLostDay)));
        return known
                ? Optional.empty()
                : Optional.of(schedule.withPast(accounted.union(lost).entries(), unrecordedDays()));
    }

    /** The backup's days, those that may have been published after it, and those that have been published twice. */
    private SpentBudget charges() {
        Stream<Spending> assumed = daysAfterBackup()
                .filter(day -> view.newestOf(day).isEmpty())
                .mapToObj(day -> new Spending(day, day, backup.settings().privacy()));
        Stream<Spending> twice = schedule.days().stream()
                .filter(day -> backup.wasBegunUnderAnotherSecret(day)
                        && view.newestOf(day.number()).isPresent())
                .map(Day::spending);
        return SpentBudget.of(Stream.of(backup.spending().stream(), assumed, twice)
                .flatMap(entries -> entries)
                .toList());
    }

    private IntStream unrecordedDays() {
        // The lost cluster may have run until its successor began.
        IntStream shared = IntStream.of(Minutes.day(schedule.firstMinute()))
                .filter(day -> day > backup.takenDay() && !accounted.byDay().containsKey(day) && !hasLostPlanOf(day));
        return Stream.of(
                        view.unrecordedDaysThrough(lastLostDay).filter(day -> !hasLostPlanOf(day)),
                        backup.unrecordedDays().stream().mapToInt(day -> day),
                        daysAfterBackup().filter(day -> schedule.day(day).isEmpty()),
                        shared)
                .flatMapToInt(days -> days);
    }

    private IntStream daysAfterBackup() {
        int first = backedUp.isEmpty() ? backup.takenDay() : backedUp.lastKey() + 1;
        return IntStream.rangeClosed(first, lastLostDay)
                .filter(day -> !accounted.byDay().containsKey(day));
    }

    /** A successor's own backup has the day too, but says nothing of the cluster that was lost. */
    private boolean hasLostPlanOf(int day) {
        return backedUp.containsKey(day)
                && schedule.day(day).map(backup::wasBegunUnderAnotherSecret).orElse(day >= schedule.firstRetainedDay());
    }

    private static Set<Integer> setOf(IntStream days) {
        return days.boxed().collect(Collectors.toSet());
    }
}
