package hushcount.server.view;

import hushcount.formats.Minutes;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * The past days that have no release, and that an import can still bring in. The controller takes no other day, and readers are never
 * told that one of these has no release for good. A day leaves the set when it is imported or passes the retention, and never returns.
 */
public record ImportableDays(View view) {
    /** A day that lacks more than this, since live events may be that old, would misguide readers and the next plan. */
    private static final Duration MOST_LEFT_OUT = Duration.ofHours(1);

    /** A halt does not count here, since the cluster may go on from it with nothing lost. */
    public boolean contains(int day) {
        Schedule schedule = view.schedule();
        return day < view.firstLiveDay()
                && day >= firstPossibleDay()
                && !view.mayHaveForgottenDays()
                && schedule.day(day).isEmpty()
                && schedule.expired().stream().noneMatch(spent -> spent.firstDay() <= day && day <= spent.lastDay())
                && !overlapsLiveEvents(day);
    }

    /** The one whose count is {@linkplain StagedImport#pinned pinned}, so that the counters must move and repair its archives. */
    public Optional<Day> pinned() {
        return Optional.ofNullable(view.schedule().importing())
                .filter(staged -> staged.mustBeFinished() && contains(staged.day().number()))
                .map(StagedImport::day);
    }

    /** The first of them that has a minute from the one to the other. */
    public OptionalInt firstWithin(int firstMinute, int lastMinute) {
        return within(firstMinute, lastMinute).findFirst();
    }

    public OptionalInt lastWithin(int firstMinute, int lastMinute) {
        return within(firstMinute, lastMinute).max();
    }

    private IntStream within(int firstMinute, int lastMinute) {
        if (view.mayHaveForgottenDays()) {
            return IntStream.empty();
        }
        return IntStream.rangeClosed(
                        Math.max(Minutes.day(firstMinute), firstPossibleDay()),
                        Math.min(Minutes.day(lastMinute), view.firstLiveDay() - 1))
                // A cluster that replaces a lost one is in doubt about such days, which is the stronger answer.
                .filter(day -> view.standing(Minutes.firstOf(day)) == View.Unreadable.IMPORTABLE);
    }

    private int firstPossibleDay() {
        return Math.max(1, view.schedule().firstRetainedDay());
    }

    /** Whether too much of the day would have to be left out, since the ledgers may have counted its events. */
    public boolean overlapsLiveEvents(int day) {
        return liveFromMillis() < Minutes.startMillis(Minutes.firstOf(day + 1)) - MOST_LEFT_OUT.toMillis();
    }

    /**
     * The earliest time of an event that the ledgers may ever have accepted. No later day reaches further back than the first one's
     * midnight, since no lateness is over a day.
     */
    public long liveFromMillis() {
        int firstDay = view.firstLiveDay();
        Duration limit =
                view.schedule().day(firstDay).map(day -> day.lateness().limit()).orElse(Duration.ofDays(1));
        return Math.min(
                Minutes.startMillis(Minutes.firstOf(firstDay)),
                Minutes.startMillis(view.topology().origin().firstMinute()) - limit.toMillis());
    }
}
