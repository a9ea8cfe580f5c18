package hushcount.server.control;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.view.Day;
import hushcount.server.view.Progress;
import hushcount.server.view.Schedule;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The controller's part of a day's backup: the plan with its secret, and the last publication.
 *
 * @param firstMinute of the day's releases
 */
record ClosedDay(Day day, int firstMinute) {
    /**
     * Puts the day back on record. It is closed and behind the open day, so nothing is ever counted under its secret
     * again, and counters take only archives that match its publication. Throws {@link Refusal}.
     */
    ControllerState restoreInto(ControllerState state) {
        Schedule old = state.schedule();
        String name = Minutes.formatDay(day.number());
        if (state.progress().rolledBack()
                || day.number() >= Minutes.day(state.progress().nextMinute())) {
            throw new Refusal(
                    409,
                    "A backup of " + name
                            + " can be restored only once that day is over and the cluster is not halted. `hushcount status` says whether a day must be abandoned first.");
        }
        if (day.number() < old.firstRetainedDay()) {
            throw new Refusal(410, name + " is past the retention.");
        }
        Optional<Day> known = old.day(day.number()).filter(listed -> listed.closing() != null);
        if (known.isPresent() && known.get().equals(day)) {
            return state;
        }
        if (known.isPresent() && !holdsLostEndOf(known.get(), state.progress())) {
            throw new Refusal(409, "The cluster has other releases of " + name + " than this backup, and they stand.");
        }
        List<Day> days = Stream.concat(
                        old.days().stream().filter(other -> other.number() != day.number()), Stream.of(day))
                .sorted(Comparator.comparingInt(Day::number))
                .toList();
        int first = days.getFirst().number() == day.number() ? firstMinute : old.firstMinute();
        // A cluster that was created again has only the shards that it began with.
        return CounterPlanner.grow(state, day.counterShards()).with(old.withDays(first, days));
    }

    /** Whether the cluster was rolled back into this day, which the backup has from before that. */
    private boolean holdsLostEndOf(Day known, Progress progress) {
        int last = Objects.requireNonNull(day.closing()).minute();
        return known.plan().equals(day.plan())
                && Objects.requireNonNull(known.closing()).minute() < last
                && last <= progress.lostThroughMinute();
    }
}
