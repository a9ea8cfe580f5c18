package hushcount.server.view;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the cluster has come.
 *
 * @param published the newest publication; null before the first
 * @param nextMinute the first minute that is not published, nor given up with an abandoned day
 * @param durableMinute counters hold every minute up to this one on disk, so ledgers may drop its rows
 * @param testClockMillis the time on a test cluster; 0 on the real clock
 * @param lostThroughMinute if this is after {@code published}, later releases once existed and were lost in a rollback
 * @param holds why no day that has a plan may go on; none in stored format 1
 * @param agreed the next publication, which counters may save and no reader sees until they have; null while there is none
 * @param salting none in stored formats 1 to 3
 */
public record Progress(
        @Nullable Publication published,
        int nextMinute,
        int durableMinute,
        long testClockMillis,
        int lostThroughMinute,
        List<Hold> holds,
        @Nullable Publication agreed,
        Salting salting) {
    public static final String UNCLAIMED_REASON =
            "This cluster has not been restored, nor told that this is its first start, so its tokens may be revoked ones.";

    public static final String OLD_STATE_REASON =
            "The cluster is halted, and its tokens, settings and catalogue may be old ones.";

    /** Every report of a node has this many minutes while releases are long withheld. */
    public static final int MOST_MINUTES_AT_ONCE = 120;

    /** Such a clock leaps by days, as in a replay, and each release waits for every counter's disk. */
    private static final int MOST_MINUTES_AT_ONCE_ON_TEST_CLOCK = 720;

    /**
     * Why the cluster is halted. Several can hold at once, and abandoning the open days ends them all.
     *
     * <pre>
     * hold          also ends when
     * COPIED        the operator declares that the folders were moved
     * UNVOUCHED     the same, or enough witnesses vouch
     * UNBEGUN       the operator says that this is a first start, or RESTORED or a rollback takes its place
     * UNCLAIMED     the operator claims the cluster, or restores it
     * REPLACED      the operator takes the store's folder back
     * </pre>
     */
    public enum Hold {
        /** The controller's folders are copies, and the originals may have used any secret that they hold. */
        COPIED,
        /** They may be: too few witnesses vouch for them. It ends by itself if one that was silent makes enough. */
        UNVOUCHED,
        /** A restored backup shows that an open day was begun before, or that its plan has too large a budget or other fields. */
        RESTORED,
        /** The cluster was created from copied or used folders, so an earlier one may have run from them. No day is planned meanwhile. */
        UNBEGUN,
        /** It has not been restored either, so its tokens may be revoked ones. */
        UNCLAIMED,
        /** A ledger's copy has found that its leader counted more than the caps allow. */
        FAILED_AUDIT,
        /** Another run of the cluster has taken the store's folder over, and may publish the same minutes. None below level 7. */
        REPLACED
    }

    public Progress {
        salting = Objects.requireNonNullElse(salting, Salting.NONE);
        holds = Objects.requireNonNullElse(holds, List.of());
    }

    public Progress(
            @Nullable Publication published,
            int nextMinute,
            int durableMinute,
            long testClockMillis,
            int lostThroughMinute) {
        this(published, nextMinute, durableMinute, testClockMillis, lostThroughMinute, List.of(), null, Salting.NONE);
    }

    /** A counter's log takes nothing back, so the ledgers' history before this minute must stand. */
    public int firstUnagreedMinute() {
        return agreed == null ? nextMinute : agreed.minute() + 1;
    }

    /** How many minutes, from {@code nextMinute} on, the nodes report and one release may cover. */
    public int mostMinutesAtOnce() {
        return testClockMillis == 0 ? MOST_MINUTES_AT_ONCE : MOST_MINUTES_AT_ONCE_ON_TEST_CLOCK;
    }

    public Progress withAgreed(Publication next) {
        return new Progress(
                published, nextMinute, durableMinute, testClockMillis, lostThroughMinute, holds, next, salting);
    }

    /** The budget cannot be guaranteed: ledgers must take no events until the operator has acted. */
    public boolean halted() {
        return rolledBack() || !holds.isEmpty();
    }

    public boolean isHaltedOnlyBy(Hold hold) {
        return holds(hold) && !without(hold).halted();
    }

    /** Whether the cluster is halted in a way that may have cost it orders, and so new tokens and the revocations of old ones. */
    public boolean mayLackTokens() {
        return holds(Hold.UNCLAIMED) || holds(Hold.REPLACED) || rolledBack() || copied();
    }

    /** Whether the next minute may have been published before. */
    public boolean rolledBack() {
        return lostThroughMinute >= nextMinute;
    }

    public boolean holds(Hold hold) {
        return holds.contains(hold);
    }

    public boolean copied() {
        return holds.contains(Hold.COPIED) || holds.contains(Hold.UNVOUCHED);
    }

    /** Whether {@code published} really is the newest minute that anyone has seen. */
    public boolean latestKnown() {
        return !copied() && !holds(Hold.REPLACED) && !lostTheLatest();
    }

    /** Whether nothing has been published since a rollback. */
    boolean lostTheLatest() {
        return lostThroughMinute > publishedMinute();
    }

    /** The newest minute whose release is known to exist or to have existed; 0 if none. */
    public int accountedMinute() {
        return Math.max(lostThroughMinute, publishedMinute());
    }

    /** The newest minute whose release is published or agreed, and so can never be another; 0 if none. */
    public int settledMinute() {
        return agreed == null ? publishedMinute() : agreed.minute();
    }

    /** Whether a release of that minute, of which there is a record elsewhere, is missing here although its day is not over. */
    public boolean hasForgotten(int releasedMinute) {
        return releasedMinute > Math.max(settledMinute(), lostThroughMinute)
                && Minutes.day(releasedMinute) >= Minutes.day(nextMinute);
    }

    /** The cluster's time as one node sees it, without asking others. */
    public long nowMillis(Clock machine) {
        return testClockMillis == 0 ? machine.currentTimeMillis() : testClockMillis;
    }

    /** With another publication that was made as the newest. Any later ones count as lost. */
    public Progress endingAt(Publication last) {
        return new Progress(
                last, nextMinute, durableMinute, testClockMillis, accountedMinute(), holds, agreed, salting);
    }

    public Progress withTestClock(long millis) {
        return new Progress(published, nextMinute, durableMinute, millis, lostThroughMinute, holds, agreed, salting);
    }

    public Progress with(Salting changed) {
        return new Progress(
                published, nextMinute, durableMinute, testClockMillis, lostThroughMinute, holds, agreed, changed);
    }

    public Progress with(Hold hold) {
        return withHolds(Stream.concat(holds.stream(), Stream.of(hold)).distinct());
    }

    public Progress without(Hold hold) {
        return withHolds(holds.stream().filter(other -> other != hold));
    }

    private Progress withHolds(Stream<Hold> changed) {
        return new Progress(
                published,
                nextMinute,
                durableMinute,
                testClockMillis,
                lostThroughMinute,
                changed.toList(),
                agreed,
                salting);
    }

    private int publishedMinute() {
        return published == null ? 0 : published.minute();
    }
}
