package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.admin.ImportOutlook;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.placement.CounterPlanner;
import hushcount.server.control.release.Retention;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Day;
import hushcount.server.view.Incident;
import hushcount.server.view.Schedule;
import hushcount.server.view.SpentBudget;
import hushcount.server.view.StagedImport;
import hushcount.server.view.StoredCatalogue;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides which past days may be imported, and takes them in. A throw-away node has counted such a day, and has shown it to nobody.
 *
 * <pre>
 * from       to         when
 * no record  staged     its plan and last publication arrive. They replace any other staged day that is not pinned.
 * staged     pinned     two holders of every counter shard have its archive
 * pinned     closed     the object store, if there is one, has its mark
 * </pre>
 *
 * <p>Only the last step shows values, and a day takes it once. So a day spends its budget once and appears whole, however often
 * its import is killed, and however many run at the same time.
 */
record Imports(ControllerState state) {
    private static final int MOST_DAYS = 3660;

    ImportOutlook outlook(LocalDate from, LocalDate to) {
        if (from.toEpochDay() < 1
                || to.toEpochDay() >= Minutes.day(Integer.MAX_VALUE)
                || to.isBefore(from)
                || to.toEpochDay() - from.toEpochDay() >= MOST_DAYS) {
            throw new Refusal(400, "An import takes from one day to ten years of days.");
        }
        SpentBudget spent = state.schedule().spent();
        Map<LocalDate, String> imported = new TreeMap<>();
        for (int day = (int) from.toEpochDay(); day <= to.toEpochDay(); day++) {
            String input = state.schedule().day(day).map(Day::importedInput).orElse(null);
            if (input != null) {
                imported.put(LocalDate.ofEpochDay(day), input);
            } else {
                requireFree(day, spent);
            }
        }
        return new ImportOutlook(state.policy().settings(), imported, Instant.ofEpochMilli(liveFromMillis()));
    }

    /**
     * The answer has the version that {@link #close} must name, or 0 if this very day is in already.
     *
     * @param seenVersion 0 at first. The day's own version pins it, and that of a pinned one which cannot be closed replaces that.
     */
    Decision stage(Day day, long seenVersion) {
        Schedule old = state.schedule();
        if (isIn(day)) {
            return answer(state, 0);
        }
        requireWholeAndFree(day);
        StagedImport staged = old.importing();
        boolean isStaged = staged != null && staged.day().equals(day);
        if (staged != null && staged.mustBeFinished() && isStaged) {
            return answer(state, staged.version());
        }
        boolean isSeen = staged != null && staged.version() == seenVersion;
        if (!isSeen && (seenVersion != 0 || (staged != null && staged.mustBeFinished()))) {
            throw anotherHasBegun();
        }
        requirePresentSettings(day);
        if (staged != null && isStaged) {
            boolean pins = isSeen && !state.topology().roster().level().admitsRelease6();
            return answer(pins ? state.with(old.with(staged.pin())) : state, staged.version());
        }
        StagedImport next = new StagedImport(day, old.version() + 1);
        return answer(CounterPlanner.grow(state, day.counterShards()).with(old.with(next)), next.version());
    }

    /**
     * The day may have its mark by now, so it is closed with the plan that it has, whatever has become of the settings.
     *
     * @param version under which the counters were seen to have its archives. Since another was staged, they may have that one's.
     */
    Decision close(Day day, long version) {
        if (isIn(day)) {
            return answer(state, 0);
        }
        requireWholeAndFree(day);
        Schedule old = state.schedule();
        StagedImport staged = old.importing();
        if (staged == null || staged.version() != version || !staged.day().equals(day)) {
            throw anotherHasBegun();
        }
        List<Day> days = Stream.concat(old.days().stream(), Stream.of(day))
                .sorted(Comparator.comparingInt(Day::number))
                .toList();
        ControllerState next = state.with(old.withDays(Math.min(old.firstMinute(), day.firstMinute()), days)
                .withoutStagedImport());
        int firstLeftOut = Minutes.of(liveFromMillis());
        int last = Minutes.lastOf(day.number());
        if (firstLeftOut <= last) {
            next = new Incidents(next).note(new Incident(firstLeftOut, last, Map.of()));
        }
        return new Decision(next, "import " + Minutes.formatDay(day.number()), Map.of("staged", 0));
    }

    private static Refusal anotherHasBegun() {
        return new Refusal(409, "Another import has begun. Run one at a time.");
    }

    private static Decision answer(ControllerState next, long version) {
        return new Decision(next, null, Map.of("staged", version));
    }

    private boolean isIn(Day day) {
        return state.schedule()
                .day(day.number())
                .filter(known -> known.plan().equals(day.plan()) && Objects.equals(known.closing(), day.closing()))
                .isPresent();
    }

    private void requireWholeAndFree(Day day) {
        requireFree(day.number(), state.schedule().spent());
        if (day.importedInput() == null
                || day.firstMinute() != Minutes.firstOf(day.number())
                || day.closing() == null
                || day.closing().minute() != Minutes.lastOf(day.number())) {
            throw new Refusal(400, "Only a whole day can be imported.");
        }
    }

    private void requirePresentSettings(Day day) {
        StoredCatalogue stored = state.schedule().catalogue();
        String frozen = day.plan().catalogue();
        if (!SpentBudget.covers(
                        state.policy().settings().privacy(), day.spending().parameters())
                || (frozen != null && (stored == null || !frozen.equals(stored.file())))) {
            throw new Refusal(409, "The budget or the catalogue has changed during the import. Run it again.");
        }
    }

    private void requireFree(int day, SpentBudget spent) {
        String name = Minutes.formatDay(day);
        if (spent.byDay().containsKey(day) || day >= state.view().firstLiveDay()) {
            throw new Refusal(
                    409,
                    "%s cannot be imported: it has had a plan, or is not before the cluster's first day. A day spends its budget once."
                            .formatted(name));
        }
        if (!state.view().hasUnbrokenHistory()) {
            throw new Refusal(
                    409,
                    name
                            + " cannot be imported: this cluster is halted, or has abandoned or lost days, so it cannot be sure"
                            + " which days have spent their budget.");
        }
        if (day < Math.max(state.schedule().firstRetainedDay(), Retention.firstAdmittedDay(state))) {
            throw new Refusal(410, name + " is past the retention.");
        }
        if (state.view().importableDays().overlapsLiveEvents(day)) {
            throw new Refusal(
                    409,
                    "%s cannot be imported: under its first time.lateness, the cluster may have counted events from %s on."
                            .formatted(name, Instant.ofEpochMilli(liveFromMillis())));
        }
    }

    private long liveFromMillis() {
        return state.view().importableDays().liveFromMillis();
    }
}
