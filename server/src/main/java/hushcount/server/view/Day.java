package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Rise;
import hushcount.server.settings.Lateness;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A day's frozen plan and rules. It holds the day's secret, which ledgers must not log.
 *
 * @param retentionDays how many closed days stay readable when this one begins; 0 for all, as in stored formats 1 and 2
 * @param counterShards the day's keys are divided among the first so many of the topology's. Stored format 1 has 0, for
 *     which a {@link View} puts in all of them.
 * @param firstMinute of its releases: its midnight, unless the cluster was created during it. For 0, as in a new plan and in
 *     stored formats 1 and 2, a {@link View} puts it in.
 * @param presumedFirstMinute where 1.0.0 or 2.0.0 took the day to begin, if that was before its first minute; else 0
 * @param closed whether the day has ended, whole or abandoned
 * @param closing the last publication of a closed day; null while it is open, or if it was abandoned before its first
 * @param givenUpShards the counter shards whose loss the operator has accepted, until a copy turns up
 * @param orderedRises of the caps, for the ledgers to carry out. The plan gains each one with the first release that has it.
 * @param offloaded whether the object store holds its archives in place of the nodes, which only cache them
 * @param cutOff the last publication that the day had before it was cut back, which a returning node may hold
 * @param pricesGivenUp whether the operator has accepted the loss of its table of prices, until a copy turns up
 * @param importedInput a digest of the events of a day that was imported; null for one that was counted live
 */
public record Day(
        DayPlan plan,
        Lateness lateness,
        Duration earliness,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int retentionDays,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int counterShards,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int firstMinute,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        int presumedFirstMinute,

        boolean closed,
        @Nullable Publication closing,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> givenUpShards,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Rise> orderedRises,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean offloaded,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Publication cutOff,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean pricesGivenUp,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String importedInput) {
    /** A day's plan is made from what stands so long before it. */
    public static final int PLANNED_MINUTES_AHEAD = 60;

    /**
     * Where a day stands. A day has a record from when its plan is frozen until it is erased, and these are all its transitions:
     *
     * <pre>
     * from               to         when
     * no record          OPEN       its plan is frozen, up to an hour ahead
     * OPEN               CLOSED     its last minute is published, or it is abandoned after a release
     * OPEN               EMPTY      it is abandoned before its first release
     * CLOSED             OFFLOADED  the object store is known to hold it, and the nodes need no longer keep it
     * OFFLOADED          CLOSED     the nodes are to keep it again
     * CLOSED, OFFLOADED  CLOSED     it is cut back to what the counters or the store have, or its lost end is restored
     * CLOSED, OFFLOADED  EMPTY      it is cut back, and the counters have saved none of it
     * EMPTY, no record   CLOSED     a backup or a returning node restores it
     * no record          CLOSED     it is imported
     * any but OPEN       no record  it has expired, and no counter needs its file
     * </pre>
     *
     * <p>None leads back to OPEN, because counting under the same secret again would spend the day's budget twice. A halt is not a state
     * of one day: a {@link Progress.Hold} stops all open days at once, and can exist before any day has a record.
     */
    public enum State {
        OPEN,
        CLOSED,
        OFFLOADED,
        EMPTY;

        /** Whether the day has ended with releases, which archives hold. */
        public boolean isArchived() {
            return this == CLOSED || this == OFFLOADED;
        }
    }

    public Day {
        counterShards = closing == null ? counterShards : closing.digests().size();
        givenUpShards = Objects.requireNonNullElse(givenUpShards, List.of());
        orderedRises = Objects.requireNonNullElse(orderedRises, List.of());
    }

    /** One whose caps have not risen. */
    public Day(
            DayPlan plan,
            Lateness lateness,
            Duration earliness,
            int retentionDays,
            int counterShards,
            int firstMinute,
            int presumedFirstMinute,
            boolean closed,
            @Nullable Publication closing,
            List<Integer> givenUpShards) {
        this(
                plan,
                lateness,
                earliness,
                retentionDays,
                counterShards,
                firstMinute,
                presumedFirstMinute,
                closed,
                closing,
                givenUpShards,
                List.of(),
                false,
                null,
                false,
                null);
    }

    /** One that lets no day expire. */
    public Day(
            DayPlan plan,
            Lateness lateness,
            Duration earliness,
            int counterShards,
            boolean closed,
            @Nullable Publication closing) {
        this(plan, lateness, earliness, 0, counterShards, 0, 0, closed, closing, List.of());
    }

    /** One that also uses every counter shard. */
    public Day(DayPlan plan, Lateness lateness, Duration earliness, boolean closed, @Nullable Publication closing) {
        this(plan, lateness, earliness, 0, closed, closing);
    }

    public State state() {
        if (closing == null) {
            return closed ? State.EMPTY : State.OPEN;
        }
        return offloaded ? State.OFFLOADED : State.CLOSED;
    }

    public Day closedWith(@Nullable Publication last) {
        return edited(day -> {
            day.closed = true;
            day.closing = last;
            day.orderedRises = List.of();
            day.offloaded = false;
            day.cutOff = null;
        });
    }

    /** For a day that turns out to have begun later. What an older release has answered of it stays. */
    public Day beginningNoEarlierThan(int minute) {
        boolean knewItsStart = plan.calibration().versions().estimator() >= 3;
        return minute <= firstMinute ? this : withFirstMinutes(minute, knewItsStart ? 0 : firstReadMinute());
    }

    /** As stored formats 1 and 2 have it. */
    public Day withoutFirstMinute() {
        return withFirstMinutes(0, 0);
    }

    private Day withFirstMinutes(int first, int presumed) {
        return edited(day -> {
            day.firstMinute = first;
            day.presumedFirstMinute = presumed;
        });
    }

    /** Its estimates and changes read values from here on. Before its first minute, those are noise around zero. */
    public int firstReadMinute() {
        return presumedFirstMinute == 0 ? firstMinute : presumedFirstMinute;
    }

    public Day withCutOff(@Nullable Publication later) {
        return edited(day -> day.cutOff = later);
    }

    public Day importedFrom(String digest) {
        return edited(day -> day.importedInput = digest);
    }

    public Day withGivenUp(List<Integer> shards) {
        return edited(day -> day.givenUpShards = shards);
    }

    public Day withPricesGivenUp(boolean givenUp) {
        return edited(day -> day.pricesGivenUp = givenUp);
    }

    public Day withOffloaded(boolean inStoreOnly) {
        return edited(day -> day.offloaded = inStoreOnly);
    }

    /** The calibration that ledgers are to follow. */
    public Calibration ordered() {
        return plan.calibration().withRises(orderedRises);
    }

    public Day ordering(Rise rise) {
        return edited(day -> day.orderedRises = rise.after(orderedRises));
    }

    /** With the rises that its counters have carried out. */
    public Day withRises(List<Rise> rises) {
        return edited(day -> day.plan = plan.withRises(rises));
    }

    boolean isComplete() {
        return counterShards > 0 && firstMinute > 0;
    }

    /** With these in place of what it lacks. */
    public Day orWith(int shards, int first) {
        return edited(day -> {
            day.counterShards = counterShards == 0 ? shards : counterShards;
            day.firstMinute = firstMinute == 0 ? first : firstMinute;
        });
    }

    public int number() {
        return plan.day();
    }

    public Schedule.Spending spending() {
        return new Schedule.Spending(number(), number(), plan.calibration().parameters());
    }

    private Day edited(Consumer<Edit> change) {
        Edit edit = new Edit();
        change.accept(edit);
        return new Day(
                edit.plan,
                lateness,
                earliness,
                retentionDays,
                edit.counterShards,
                edit.firstMinute,
                edit.presumedFirstMinute,
                edit.closed,
                edit.closing,
                edit.givenUpShards,
                edit.orderedRises,
                edit.offloaded,
                edit.cutOff,
                edit.pricesGivenUp,
                edit.importedInput);
    }

    /** The components that can change. */
    private final class Edit {
        DayPlan plan = plan();
        int counterShards = counterShards();
        int firstMinute = firstMinute();
        int presumedFirstMinute = presumedFirstMinute();
        boolean closed = closed();

        @Nullable
        Publication closing = closing();

        List<Integer> givenUpShards = givenUpShards();
        List<Rise> orderedRises = orderedRises();
        boolean offloaded = offloaded();
        boolean pricesGivenUp = pricesGivenUp();

        @Nullable
        Publication cutOff = cutOff();

        @Nullable
        String importedInput = importedInput();
    }
}
