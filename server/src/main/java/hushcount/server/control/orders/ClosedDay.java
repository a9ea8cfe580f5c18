package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.control.placement.CounterPlanner;
import hushcount.server.control.release.Retention;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Day;
import hushcount.server.view.LostDays;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The controller's part of a day's backup: the plan with its secret, and the last publication. It leaves out which shards
 * were given up, since one may have turned up by the time of a restore.
 *
 * @param firstMinute of the day's releases, which stored formats 1 and 2 have only here
 */
public record ClosedDay(Day day, int firstMinute) {
    public ClosedDay {
        day = day.orWith(day.counterShards(), firstMinute)
                .withGivenUp(List.of())
                .withPricesGivenUp(false)
                .withOffloaded(false)
                .withCutOff(null);
    }

    public ClosedDay(Day day) {
        this(day, day.firstMinute());
    }

    /**
     * Puts the day back on record. It is closed and behind the open day, so nothing is ever counted under its secret
     * again, and counters take only archives that match its publication. Throws {@link Refusal}.
     */
    public ControllerState restoreInto(ControllerState state) {
        Schedule old = state.schedule();
        String name = Minutes.formatDay(day.number());
        if (state.progress().rolledBack()
                || day.number() >= Minutes.day(state.progress().nextMinute())) {
            throw new Refusal(
                    409,
                    "A backup of " + name
                            + " can be restored only once that day is over and the cluster is not halted. `hushcount status` says whether a day must be abandoned first.");
        }
        if (!Retention.admits(state, day.number())) {
            throw new Refusal(410, name + " is past the retention.");
        }
        Optional<Day> known = knownTo(state);
        ControllerState retaining = day.number() < old.firstRetainedDay() ? state.with(retainingThis(old)) : state;
        if (known.isPresent() && hasReleasesOf(known.get())) {
            return retaining;
        }
        if (known.isPresent() && !isStartOf(known.get(), day)) {
            throw new Refusal(409, "The cluster has other releases of " + name + " than this backup, and they stand.");
        }
        // A backup that has only part of a cut-off end leaves the rest in doubt.
        Day restored = old.day(day.number())
                .filter(listed -> listed.plan().asFrozen().equals(day.plan().asFrozen()))
                .map(Day::cutOff)
                .filter(end -> end.minute() > closing().minute())
                .map(day::withCutOff)
                .orElse(day);
        List<Day> days = Stream.concat(
                        old.days().stream().filter(other -> other.number() != day.number()), Stream.of(restored))
                .sorted(Comparator.comparingInt(Day::number))
                .toList();
        // Emptied disks do not know when they began.
        boolean startsHistory = old.firstMinute() == 0 && days.getFirst().number() == day.number();
        int first = startsHistory ? firstMinute : Math.min(firstMinute, old.firstMinute());
        Schedule next = retaining.schedule().withDays(first, days);
        if (first != old.firstMinute()) {
            int end = Math.max(next.lost().end(), Minutes.day(old.firstMinute()));
            next = next.with(LostDays.between(firstDayOfHistory(old), end));
        }
        // A cluster that was created again has only the shards that it began with.
        return CounterPlanner.grow(retaining, day.counterShards()).with(next);
    }

    /** A day that had expired stays so for readers until its shards are in, since every period that reaches it would fail meanwhile. */
    ControllerState shownIfWhole(ControllerState before, ControllerState restored, boolean shardsAreIn) {
        int readable = before.schedule().firstReadableDay();
        int wanted = shardsAreIn ? day.number() : readable;
        return day.number() >= readable
                        || wanted == restored.schedule().firstReadableDay()
                        || before.topology().roster().level().admitsRelease6()
                ? restored
                : restored.with(restored.schedule().readableFrom(wanted));
    }

    public Publication closing() {
        return Objects.requireNonNull(day.closing());
    }

    /** The cluster's record of this day, if that has the same plan and a later end. */
    public Optional<Day> longerIn(Schedule schedule) {
        return schedule.day(day.number()).filter(known -> known.state().isArchived() && isStartOf(day, known));
    }

    /** The erased days after it stop being past the retention, and backups may hold them too. */
    private Schedule retainingThis(Schedule old) {
        LostDays erased = LostDays.between(day.number() + 1, old.firstRetainedDay());
        return old.with(old.lost().and(erased)).retainingFrom(day.number());
    }

    /** Archives that end with the closing which it replaces would no longer be read, although they are sound. */
    boolean replacesClosingIn(ControllerState state) {
        return knownTo(state).filter(known -> !hasReleasesOf(known)).isPresent();
    }

    private Optional<Day> knownTo(ControllerState state) {
        return state.schedule()
                .day(day.number())
                .filter(listed -> listed.state().isArchived());
    }

    /** The restored budget tells it. Without that, only a day that began after its midnight does; else it is 0. */
    private int firstDayOfHistory(Schedule old) {
        int ofThis = firstMinute > Minutes.firstOf(day.number()) ? day.number() : 0;
        return old.expired().stream()
                .mapToInt(Schedule.Spending::firstDay)
                .filter(spent -> spent <= day.number())
                .min()
                .orElse(ofThis);
    }

    private boolean hasReleasesOf(Day known) {
        return known.plan().asFrozen().equals(day.plan().asFrozen()) && Objects.equals(known.closing(), day.closing());
    }

    /** Only the archives can prove it, since they hold the digests of both ends. */
    private static boolean isStartOf(Day shorter, Day longer) {
        return shorter.plan().asFrozen().equals(longer.plan().asFrozen())
                && Objects.requireNonNull(shorter.closing()).minute()
                        < Objects.requireNonNull(longer.closing()).minute();
    }
}
