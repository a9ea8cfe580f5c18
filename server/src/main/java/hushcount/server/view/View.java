package hushcount.server.view;

import hushcount.formats.Minutes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One consistent picture of the cluster. It may be old, but all that it says was once true. */
public record View(long version, Topology topology, Schedule schedule, Progress progress) {
    private static final int LAST_MINUTES_FOR_A_PLAN = 10;

    /** What a rollback adds to the version. No history has as many changes. */
    public static final long ROLLBACK_LEAP = 1L << 32;

    public View {
        schedule = schedule.completedBy(topology);
    }

    /** What can be said of a minute. */
    public sealed interface Standing {}

    /** The proof is a publication of the same day, at or after the minute. */
    public record Published(Day day, Publication proof) implements Standing {}

    public enum Unreadable implements Standing {
        /** Only a fresh view can tell a reader so. */
        NOT_YET,
        /** Before the cluster was created, on a day that cannot be imported. */
        NEVER,
        /** On one of the {@link ImportableDays}. Only a fresh view can tell a reader so. */
        IMPORTABLE,
        PAST_RETENTION,
        /** After the last release of an abandoned day, or lost with a cluster that was created again. */
        ABANDONED,
        /** It may have been published before a rollback, or its day was cut back. */
        UNKNOWN
    }

    public Standing standing(int minute) {
        Standing soFar = standingWithoutImports(minute);
        boolean hasNoRelease = soFar == Unreadable.NEVER || soFar == Unreadable.ABANDONED;
        return hasNoRelease && importableDays().contains(Minutes.day(minute)) ? Unreadable.IMPORTABLE : soFar;
    }

    public ImportableDays importableDays() {
        return new ImportableDays(this);
    }

    private Standing standingWithoutImports(int minute) {
        if (minute < firstPossibleMinute()) {
            return Unreadable.NEVER;
        }
        if (Minutes.day(minute) < schedule.firstReadableDay()) {
            return Unreadable.PAST_RETENTION;
        }
        if (minute >= progress.nextMinute()) {
            return progress.halted() ? Unreadable.UNKNOWN : Unreadable.NOT_YET;
        }
        Optional<Published> covering = newestOf(Minutes.day(minute))
                .filter(newest -> newest.day().firstMinute() <= minute
                        && minute <= newest.proof().minute());
        if (covering.isPresent()) {
            return covering.get();
        }
        if (newestOf(Minutes.day(minute))
                .filter(newest -> minute < newest.day().firstMinute())
                .isPresent()) {
            // A backup that begins earlier has other releases of that day, and would be refused.
            return Unreadable.ABANDONED;
        }
        return mayBeRestored(Minutes.day(minute)) || wasCutOff(minute) ? Unreadable.UNKNOWN : Unreadable.ABANDONED;
    }

    /** The newest day that has minutes of which readers get no answer until they are back, or given up. */
    public Optional<Integer> newestDayInDoubt() {
        Stream<Integer> cutBack = schedule.days().stream()
                .filter(day -> day.cutOff() != null && day.number() >= schedule.firstRetainedDay())
                .map(Day::number);
        return Stream.concat(schedule.lost().newestInDoubt(this).stream(), cutBack)
                .max(Integer::compare);
    }

    /**
     * The minute by which embargoes end. That is the one being published, which no wrong clock can move ahead. But an abandonment
     * sets it to the next midnight, so the clocks must have reached it too.
     */
    public int embargoMinute(RealTime time, long ownMillis) {
        Publication published = progress.published();
        if (published == null) {
            return Math.min(progress.nextMinute(), Minutes.of(time.earliestOr(ownMillis)));
        }
        int reached = Math.max(published.minute() + 1, Minutes.of(time.earliestOr(0)));
        return Math.min(progress.nextMinute(), reached);
    }

    /** As far as the releases show. An abandonment moves the next minute ahead of the clocks. */
    public int lastMinuteThatHasBegun() {
        Publication published = progress.published();
        return published == null ? schedule.firstMinute() : published.minute() + 1;
    }

    /** Whether the minute was published, and is only on nodes that may yet return. */
    private boolean wasCutOff(int minute) {
        return schedule.day(Minutes.day(minute))
                .filter(day -> day.firstMinute() <= minute)
                .map(Day::cutOff)
                .filter(end -> minute <= end.minute())
                .isPresent();
    }

    /** Whether the newest publication, or the lack of one, really is the newest that anyone has seen. */
    public boolean latestKnown() {
        return progress.latestKnown()
                && (progress.published() != null || !mayHavePredecessor() || hasImportsBeforeItsStart());
    }

    /** Whether it knows every day that it ever ran on: it is not halted, and was never rolled back, abandoned a day or replaced a lost cluster. */
    public boolean hasUnbrokenHistory() {
        return !progress.halted() && !mayHaveForgottenDays() && schedule.lost().equals(LostDays.NONE);
    }

    /** Whether it was ever rolled back, abandoned a day or replaced a lost cluster. An import may have been lost with that. */
    public boolean mayHaveForgottenDays() {
        return version >= ROLLBACK_LEAP
                || topology.origin().notBeforeMillis() != 0
                || !schedule.unrecordedDays().isEmpty();
    }

    /** It tells a rehearsal from the live cluster. A rehearsal stays halted until it gets ledgers of its own, and so another origin. */
    public String run() {
        Origin origin = topology.origin();
        return origin.firstMinute() + (origin.run() == 0 ? "" : "-" + Long.toHexString(origin.run()));
    }

    /**
     * Whether tomorrow's plan is being made from the stored catalogue, which must then stay. From ten minutes before midnight on, a
     * change may be what lets the plan be made at all.
     */
    public boolean plansWithCatalogueAt(long nowMillis) {
        int minute = Minutes.of(nowMillis);
        int minutesLeft = Minutes.PER_DAY - Minutes.ofDay(minute);
        return minutesLeft <= Day.PLANNED_MINUTES_AHEAD
                && minutesLeft > LAST_MINUTES_FOR_A_PLAN
                && schedule.catalogue() != null
                && !progress.halted()
                && !schedule.days().isEmpty()
                && schedule.days().getLast().number() <= Minutes.day(minute);
    }

    /** With an unbroken history, the day on which the cluster was created. */
    public int firstLiveDay() {
        return Minutes.day(topology.origin().firstMinute());
    }

    /** Whether its closed days were imported, and so do not come from an earlier cluster. */
    private boolean hasImportsBeforeItsStart() {
        return hasUnbrokenHistory()
                && !schedule.days().isEmpty()
                && schedule.days().getFirst().importedInput() != null;
    }

    /** Before a cluster's own first release, a hold, a spent budget, an unrecorded day and a closing can only come from an earlier one. */
    public boolean mayHavePredecessor() {
        return progress.halted()
                || !schedule.expired().isEmpty()
                || !schedule.unrecordedDays().isEmpty()
                || schedule.days().stream().anyMatch(day -> day.state().isArchived());
    }

    /** A cluster that waits to begin may have an earlier one's releases restored. */
    public int firstPossibleMinute() {
        return progress.holds(Progress.Hold.UNBEGUN) ? 0 : schedule.firstPossibleMinute();
    }

    private boolean mayBeRestored(int day) {
        boolean haltedAfter = progress.halted() && progress.lostTheLatest() && day < Minutes.day(progress.nextMinute());
        return progress.holds(Progress.Hold.UNBEGUN)
                || haltedAfter
                || schedule.lost().contains(day);
    }

    /** What is in doubt once the halt ends with the abandonment of a day. That day was open, so only an object store can have it. */
    public LostDays lostBefore(int abandonedDay) {
        boolean hasStore = schedule.store() != null;
        boolean replacesLostCluster = progress.holds(Progress.Hold.UNBEGUN) || progress.holds(Progress.Hold.RESTORED);
        if (!progress.rolledBack() && !progress.copied() && !(hasStore && replacesLostCluster)) {
            return schedule.lost();
        }
        return schedule.lost()
                .and(LostDays.between(
                        wasEmptied() ? 0 : Minutes.day(progress.nextMinute()), abandonedDay + (hasStore ? 1 : 0)));
    }

    /** Emptied disks have lost the open day's plan too, and do not know when they began. */
    private boolean wasEmptied() {
        return schedule.firstMinute() == 0 && progress.published() == null;
    }

    /** The schedule's unrecorded days, and those up to this one that the history which a halt has cut off may have run. */
    public IntStream unrecordedDaysThrough(int lastDay) {
        IntStream onRecord = schedule.unrecordedDays().stream().mapToInt(day -> day);
        if (!progress.rolledBack() && !progress.copied()) {
            return onRecord;
        }
        Set<Integer> restored = SpentBudget.of(schedule.expired()).byDay().keySet();
        return IntStream.concat(
                onRecord,
                IntStream.rangeClosed(Minutes.day(progress.nextMinute()) + (wasEmptied() ? 0 : 1), lastDay)
                        .filter(day -> !restored.contains(day)));
    }

    /** How many counter shards the next minute to be published has. */
    public int openCounterShards() {
        return schedule.day(Minutes.day(progress.nextMinute()))
                .map(Day::counterShards)
                .orElse(topology.counters().size());
    }

    /** The newest day of the ledgers' history that a counter shard has no part in. The shard begins when it ends. */
    public Optional<Day> lastDayWithout(int counterShard) {
        return schedule.days().reversed().stream()
                .filter(day -> day.number() >= Minutes.day(topology.origin().firstMinute()))
                .filter(day -> day.counterShards() <= counterShard)
                .findFirst();
    }

    /** The ids of the files that every node needs: the known keys of days that may yet be counted, and the catalogue. */
    public List<String> sharedFiles() {
        return Stream.concat(
                        filesOfPlans(), Stream.ofNullable(schedule.catalogue()).map(StoredCatalogue::file))
                .distinct()
                .toList();
    }

    /** The prices, known keys and frozen catalogues of the days that are still being counted. */
    public Stream<String> filesOfPlans() {
        return schedule.days().reversed().stream()
                .takeWhile(day -> mayBeCounted(day.number()))
                .flatMap(day -> Stream.of(
                        day.plan().calibration().prices(),
                        day.plan().knownKeys(),
                        day.plan().catalogue()))
                .filter(Objects::nonNull);
    }

    /** The files of all stored days' prices. Every node keeps them, since a day's values follow from them. */
    public Stream<String> priceTables() {
        return Stream.concat(schedule.days().stream(), schedule.stagedDay().stream())
                .flatMap(day -> Stream.ofNullable(day.plan().calibration().prices()));
    }

    /** False once the counters hold all of a day durably, so that a copy which lacks it must take it from them. */
    public boolean mayBeCounted(int day) {
        // An abandoned day's ledgers are gone. If a backup brings it back, that is without its known keys.
        return day
                >= Minutes.day(
                        Math.max(progress.durableMinute(), topology.origin().firstMinute()));
    }

    /** The newest publication of a retained day, if it has one. */
    public Optional<Published> newestOf(int dayNumber) {
        return schedule.day(dayNumber)
                .flatMap(day -> Optional.ofNullable(day.closed() ? day.closing() : progress.published())
                        .filter(proof -> Minutes.day(proof.minute()) == dayNumber)
                        .map(proof -> new Published(day, proof)));
    }
}
