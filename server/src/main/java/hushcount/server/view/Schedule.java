package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.server.settings.StoreSettings;
import java.time.Duration;
import java.util.AbstractList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
 * @param lateness the limit of the settings, by which nodes erase until a day has its plan; null while it is the newest plan's, and at level 4
 * @param writer null at level 4, and until a cluster that is not halted has a store
 * @param incidents in the order of time; none below level 6
 * @param importing null unless an import is under way or was broken off
 * @param daysOnWord in order, those that were published twice if an operator's order was wrong; none below level 7
 * @param hiddenBefore earlier days had expired, and stay so for readers until a restore has brought all their shards; 0 below level 7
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
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration lateness,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoreWriter writer,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Incident> incidents,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StagedImport importing,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> daysOnWord,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int hiddenBefore) {
    /** Days that follow each other under the same parameters. */
    public record Spending(int firstDay, int lastDay, Parameters parameters) {}

    public Schedule {
        unrecordedDays = Objects.requireNonNullElse(unrecordedDays, List.of());
        lost = Objects.requireNonNullElse(lost, LostDays.NONE);
        incidents = Objects.requireNonNullElse(incidents, List.of());
        daysOnWord = Objects.requireNonNullElse(daysOnWord, List.of());
    }

    /** One in which no day has expired. */
    public Schedule(long version, int firstMinute, int firstRetainedDay, List<Day> days) {
        this(
                version,
                firstMinute,
                firstRetainedDay,
                days,
                List.of(),
                List.of(),
                LostDays.NONE,
                null,
                null,
                null,
                null,
                List.of(),
                null,
                List.of(),
                0);
    }

    /** The next version, with other days. */
    public Schedule withDays(int first, List<Day> changed) {
        return edited(next -> {
            next.firstMinute = first;
            next.days = changed;
        });
    }

    /** The next version, with another account of the past. */
    public Schedule withPast(List<Spending> spent, IntStream unrecorded) {
        List<Integer> inOrder = unrecorded.distinct().sorted().boxed().toList();
        return edited(next -> {
            next.expired = spent;
            next.unrecordedDays = inOrder;
        });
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
        return edited(next -> next.catalogue = stored);
    }

    /** A takeover holds only for the folder that it was ordered for, and days stay away from the nodes only by the settings' leave. */
    public Schedule withStore(@Nullable StoreSettings changed) {
        boolean sameFolder = store != null && changed != null && store.address().equals(changed.address());
        return edited(next -> {
            next.store = changed;
            next.writer = writer == null || sameFolder ? writer : writer.withGeneration(0);
            if (changed == null || changed.localDays() == null) {
                next.days = days.stream().map(day -> day.withOffloaded(false)).toList();
            }
        });
    }

    public Schedule withWriter(@Nullable StoreWriter changed) {
        return edited(next -> next.writer = changed);
    }

    public Schedule withLateness(Duration changed) {
        return edited(next -> next.lateness = changed);
    }

    /** What the days that have no plan yet will get, unless the settings change first. */
    public Optional<Duration> latenessOfUnplannedDays() {
        return Optional.ofNullable(
                lateness == null && !days.isEmpty() ? days.getLast().lateness().limit() : lateness);
    }

    public Schedule withDaysOnWord(List<Integer> changed) {
        return edited(next -> next.daysOnWord = changed);
    }

    public Schedule withIncidents(List<Incident> changed) {
        return edited(next -> next.incidents = changed);
    }

    public Schedule with(StagedImport staged) {
        return edited(next -> next.importing = staged);
    }

    public Schedule withoutStagedImport() {
        return edited(next -> next.importing = null);
    }

    /** The day whose archives the counters may be given: one on record, or one that is being imported. */
    public Optional<Day> dayOrStaged(int number) {
        return day(number).or(() -> stagedDay().filter(staged -> staged.number() == number));
    }

    Optional<Day> stagedDay() {
        return Optional.ofNullable(importing).map(StagedImport::day);
    }

    public Schedule with(LostDays changed) {
        return edited(next -> next.lost = changed);
    }

    /** The same version, in which every day knows its counter shards and its first minute. */
    Schedule completedBy(Topology topology) {
        if (days.stream().allMatch(Day::isComplete)) {
            return this;
        }
        List<Day> complete = days.stream().map(day -> completed(day, topology)).toList();
        return edited(next -> {
            next.version = version;
            next.days = complete;
        });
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

    /** The files of the catalogues that its days are counted with, a staged import included. */
    public Set<String> frozenCatalogues() {
        return Stream.concat(days.stream(), stagedDay().stream())
                .flatMap(day -> Stream.ofNullable(day.plan().catalogue()))
                .collect(Collectors.toSet());
    }

    /** The ends that were cut off the days which the nodes keep. */
    public List<Publication> cutOffEnds() {
        return days.stream()
                .filter(day -> day.number() >= firstRetainedDay && !day.offloaded())
                .flatMap(day -> Stream.ofNullable(day.cutOff()))
                .toList();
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
        return edited(next -> next.firstRetainedDay = day);
    }

    /** Readers are told that earlier days are past the retention. */
    public int firstReadableDay() {
        return Math.max(firstRetainedDay, hiddenBefore);
    }

    public Schedule readableFrom(int day) {
        return edited(next -> next.hiddenBefore = day > firstRetainedDay ? day : 0);
    }

    public Schedule withoutDaysBefore(int end) {
        List<Day> kept = days.stream().filter(day -> day.number() >= end).toList();
        return edited(next -> {
            next.days = kept;
            next.expired = expiredBefore(end);
        });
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

    private Schedule edited(Consumer<Edit> change) {
        Edit next = new Edit();
        change.accept(next);
        return new Schedule(
                next.version,
                next.firstMinute,
                next.firstRetainedDay,
                next.days,
                next.expired,
                next.unrecordedDays,
                next.lost,
                next.catalogue,
                next.store,
                next.lateness,
                next.writer,
                next.incidents,
                next.importing,
                next.daysOnWord,
                next.hiddenBefore);
    }

    /** The components of the next version. */
    private final class Edit {
        long version = version() + 1;
        int firstMinute = firstMinute();
        int firstRetainedDay = firstRetainedDay();
        List<Day> days = days();
        List<Spending> expired = expired();
        List<Integer> unrecordedDays = unrecordedDays();
        LostDays lost = lost();
        List<Incident> incidents = incidents();
        List<Integer> daysOnWord = daysOnWord();
        int hiddenBefore = hiddenBefore();

        @Nullable
        StoredCatalogue catalogue = catalogue();

        @Nullable
        StoreSettings store = store();

        @Nullable
        Duration lateness = lateness();

        @Nullable
        StoreWriter writer = writer();

        @Nullable
        StagedImport importing = importing();
    }
}
