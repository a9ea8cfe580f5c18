package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.server.settings.StoreSettings;
import java.time.Duration;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored days and the frozen future ones, in order.
 *
 * @param firstMinute no day begins earlier
 * @param firstRetainedDay earlier days cannot be read, though they stay in {@code days} while the counters need them
 * @param expired what the days that were deleted or lost have spent, which neither gives back
 * @param unrecordedDays in order, those that a lost history may have published under plans that are lost with it; none in
 *     stored format 1
 * @param lost none in stored formats 1 and 2
 * @param catalogue null until one is stored
 * @param store that of the settings, for all nodes to know; null if there is none
 * @param lateness that of the settings, by which nodes erase until a day has its plan; null while it is the newest plan's, and at level 4
 */
public record Schedule(
        long version,
        int firstMinute,
        int firstRetainedDay,
        List<Day> days,
        List<Spending> expired,
        List<Integer> unrecordedDays,
        LostDays lost,
        @Nullable StoredCatalogue catalogue,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoreSettings store,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration lateness) {
    /** Days that follow each other under the same parameters. */
    public record Spending(int firstDay, int lastDay, Parameters parameters) {}

    public Schedule {
        unrecordedDays = Objects.requireNonNullElse(unrecordedDays, List.of());
        lost = Objects.requireNonNullElse(lost, LostDays.NONE);
    }

    /** One in which no day has expired. */
    public Schedule(long version, int firstMinute, int firstRetainedDay, List<Day> days) {
        this(version, firstMinute, firstRetainedDay, days, List.of(), List.of(), LostDays.NONE, null, null, null);
    }

    /** The next version, with other days. */
    public Schedule withDays(int first, List<Day> changed) {
        return new Schedule(
                version + 1,
                first,
                firstRetainedDay,
                changed,
                expired,
                unrecordedDays,
                lost,
                catalogue,
                store,
                lateness);
    }

    /** The next version, with another account of the past. */
    public Schedule withPast(List<Spending> spent, IntStream unrecorded) {
        List<Integer> inOrder = unrecorded.distinct().sorted().boxed().toList();
        return new Schedule(
                version + 1, firstMinute, firstRetainedDay, days, spent, inOrder, lost, catalogue, store, lateness);
    }

    /** The next version, with this in place of the day of its number. */
    public Schedule with(Day changed) {
        return withDays(
                firstMinute,
                days.stream()
                        .map(day -> day.number() == changed.number() ? changed : day)
                        .toList());
    }

    public Schedule with(StoredCatalogue stored) {
        return new Schedule(
                version + 1,
                firstMinute,
                firstRetainedDay,
                days,
                expired,
                unrecordedDays,
                lost,
                stored,
                store,
                lateness);
    }

    public Schedule withStore(@Nullable StoreSettings changed) {
        return new Schedule(
                version + 1,
                firstMinute,
                firstRetainedDay,
                days,
                expired,
                unrecordedDays,
                lost,
                catalogue,
                changed,
                lateness);
    }

    public Schedule withLateness(Duration changed) {
        return new Schedule(
                version + 1,
                firstMinute,
                firstRetainedDay,
                days,
                expired,
                unrecordedDays,
                lost,
                catalogue,
                store,
                changed);
    }

    /** What the days that have no plan yet will get, unless the settings change first. */
    public Optional<Duration> latenessOfUnplannedDays() {
        return Optional.ofNullable(
                lateness == null && !days.isEmpty() ? days.getLast().lateness() : lateness);
    }

    public Schedule with(LostDays changed) {
        return new Schedule(
                version + 1,
                firstMinute,
                firstRetainedDay,
                days,
                expired,
                unrecordedDays,
                changed,
                catalogue,
                store,
                lateness);
    }

    /** The same version, in which every day knows its counter shards and its first minute. */
    Schedule completedBy(Topology topology) {
        if (days.stream().allMatch(Day::isComplete)) {
            return this;
        }
        List<Day> complete = days.stream().map(day -> completed(day, topology)).toList();
        return new Schedule(
                version,
                firstMinute,
                firstRetainedDay,
                complete,
                expired,
                unrecordedDays,
                lost,
                catalogue,
                store,
                lateness);
    }

    /** A restore moves {@code firstMinute} back, and an abandonment moves the origin on, so either may be the one to know. */
    private Day completed(Day day, Topology topology) {
        Day presumed = day.orWith(topology.counters().size(), orMidnight(firstMinute, day));
        return day.firstMinute() > 0
                ? presumed
                : presumed.beginningNoEarlierThan(orMidnight(topology.origin().firstMinute(), day));
    }

    private static int orMidnight(int minute, Day day) {
        return Minutes.day(minute) == day.number() ? minute : Minutes.firstOf(day.number());
    }

    /** No earlier cluster published before it, as far as is known. It is 0 while nothing is. */
    public int firstPossibleMinute() {
        return !lost.equals(LostDays.NONE) && lost.first() < Minutes.day(firstMinute)
                ? Minutes.firstOf(lost.first())
                : firstMinute;
    }

    /** The next version, in which no day is in doubt. Those that are known to have run stay part of the history. */
    public Schedule withLostDaysGivenUp() {
        return withDays(lost.first() == 0 ? firstMinute : firstPossibleMinute(), days)
                .with(LostDays.NONE);
    }

    /** Files of earlier days are to be deleted. */
    public int firstStoredDay() {
        return days.isEmpty()
                ? firstRetainedDay
                : Math.min(firstRetainedDay, days.getFirst().number());
    }

    /** What all days have spent or will spend, on record or not. */
    public SpentBudget spent() {
        return SpentBudget.of(expired).union(plansBefore(Integer.MAX_VALUE));
    }

    public Schedule retainingFrom(int day) {
        return new Schedule(
                version + 1, firstMinute, day, days, expired, unrecordedDays, lost, catalogue, store, lateness);
    }

    public Schedule withoutDaysBefore(int end) {
        List<Day> kept = days.stream().filter(day -> day.number() >= end).toList();
        return new Schedule(
                version + 1,
                firstMinute,
                firstRetainedDay,
                kept,
                expiredBefore(end),
                unrecordedDays,
                lost,
                catalogue,
                store,
                lateness);
    }

    /** What {@code expired} becomes when the days before one are deleted. */
    public List<Spending> expiredBefore(int end) {
        return SpentBudget.of(expired).union(plansBefore(end)).entries();
    }

    private SpentBudget plansBefore(int end) {
        return SpentBudget.of(days.stream()
                .filter(day -> day.number() < end)
                .map(Day::spending)
                .toList());
    }

    /** It must not walk through the days, since each report of a counter copy asks it for all of them. */
    public Optional<Day> day(int number) {
        List<Integer> numbers = new AbstractList<>() {
            @Override
            public Integer get(int index) {
                return days.get(index).number();
            }

            @Override
            public int size() {
                return days.size();
            }
        };
        int index = Collections.binarySearch(numbers, number);
        return index < 0 ? Optional.empty() : Optional.of(days.get(index));
    }
}
