package hushcount.server.control.release;

import hushcount.formats.Minutes;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.FormerRetention;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How a closed day goes, in two steps. It expires, and so can no longer be read, with the release that passes a midnight. It is
 * erased once no counter needs its file to know where it stands in the ledgers.
 */
public final class Retention {
    private static final int FOR_EVER = 0;

    private Retention() {}

    /** At the midnight that begins the open day. A shorter retention waits for a plan that has it; a longer one does not. */
    static ControllerState expire(ControllerState state) {
        Schedule old = state.schedule();
        int today = Minutes.day(state.progress().nextMinute());
        int ordered = orderedOn(state, today);
        int planned = old.day(today).map(Day::retentionDays).orElse(ordered);
        int firstRetained = today - Math.max(ordered, planned);
        return ordered == FOR_EVER || planned == FOR_EVER || firstRetained <= old.firstRetainedDay()
                ? state
                : state.with(old.retainingFrom(firstRetained));
    }

    /**
     * Whether a day may come back from a backup. What has expired here says nothing: a cluster that was created again or rolled
     * back has gone by other settings than the restored ones.
     */
    public static boolean admits(ControllerState state, int day) {
        Schedule schedule = state.schedule();
        return day >= firstAdmittedDay(state)
                || (day >= schedule.firstRetainedDay()
                        && schedule.day(day).map(Day::closing).isPresent());
    }

    public static int firstAdmittedDay(ControllerState state) {
        int ordered = ordered(state);
        return ordered == FOR_EVER ? 0 : today(state) - ordered;
    }

    /** The days of the settings, or of a restored {@link FormerRetention} while that holds. */
    public static int ordered(ControllerState state) {
        return orderedOn(state, today(state));
    }

    /** For a backup. Empty unless a shorter retention waits for its first day. */
    public static Optional<FormerRetention> former(ControllerState state) {
        return Stream.concat(
                        Stream.ofNullable(state.policy().formerRetention()),
                        state.schedule().days().stream()
                                .map(day -> new FormerRetention(day.retentionDays(), day.number())))
                .filter(former -> holdsOn(state, former, today(state)))
                .max(Comparator.comparingInt(FormerRetention::lastDay));
    }

    /** Below level 5 nothing records the retention before a change, so the days that had a plan by then keep everything. */
    public static FormerRetention unknownBefore(Instant settingsChanged) {
        return new FormerRetention(
                FOR_EVER, Minutes.day(Minutes.of(settingsChanged.toEpochMilli() + Calendar.FREEZE_AHEAD_MILLIS)));
    }

    /** For the step from level 4 to 5, from which on only a recorded one holds. */
    public static ControllerState recordFormer(ControllerState before, ControllerState finalized) {
        return unrecorded(before)
                .filter(former -> holdsOn(before, former, today(before)))
                .map(former -> finalized.with(finalized.policy().with(former)))
                .orElse(finalized);
    }

    /** Present in a cluster below level 5 that may have lost plans. */
    private static Optional<FormerRetention> unrecorded(ControllerState state) {
        boolean recovers =
                state.progress().halted() || state.topology().origin().notBeforeMillis() > 0;
        return recovers && state.topology().roster().level().predatesRelease5()
                ? Optional.of(unknownBefore(state.policy().settingsChanged()))
                : Optional.empty();
    }

    private static int orderedOn(ControllerState state, int day) {
        FormerRetention former = unrecorded(state).orElse(state.policy().formerRetention());
        return former != null && holdsOn(state, former, day)
                ? former.days()
                : state.policy().settings().retentionDays();
    }

    private static boolean holdsOn(ControllerState state, FormerRetention former, int day) {
        int present = state.policy().settings().retentionDays();
        return day <= former.lastDay() && present != FOR_EVER && (former.days() == FOR_EVER || former.days() > present);
    }

    private static int today(ControllerState state) {
        return Minutes.day(state.progress().nextMinute()) - (state.awaitsResumption() ? 1 : 0);
    }

    /** Drops the plans and secrets of expired days, upon which the counters delete their files. */
    public static Optional<ControllerState> erase(ControllerState state, NodeReports nodeReports) {
        Schedule old = state.schedule();
        if (old.firstStoredDay() == old.firstRetainedDay() || state.progress().halted()) {
            return Optional.empty();
        }
        int firstNeeded = Math.min(old.firstRetainedDay(), Minutes.day(Agreement.durableMinute(state, nodeReports)));
        return firstNeeded > old.firstStoredDay()
                ? Optional.of(state.with(old.withoutDaysBefore(firstNeeded)))
                : Optional.empty();
    }
}
