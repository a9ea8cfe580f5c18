package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.server.admin.DayRuns;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.counter.copy.Recovery.Start;
import hushcount.server.counter.file.MinuteStamp;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.Position;
import hushcount.server.shuffle.feed.DeltaFeed.DeadEnd;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.view.Day;
import hushcount.server.view.Origin;
import hushcount.server.view.Publication;
import hushcount.server.view.Salting;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the ledgers and the releases for one shard. It is in one of three states:
 *
 * <ul>
 *   <li>recovering: a {@link Remedy} is ordered, and nothing is counted until {@link #recover} has run;
 *   <li>between days: it knows where the next day starts, and waits for its plan, or for the day itself if the shard is new;
 *   <li>counting a day, which it leaves once the day's last minute is published with this copy's digest.
 * </ul>
 *
 * Only {@link #recover} touches the disk or the network.
 */
public final class ShardCopy {
    private static final Logger LOG = LoggerFactory.getLogger(ShardCopy.class);

    /** Days that wait for their archive hold memory, so only so many may. */
    private static final int MOST_LIVE_DAYS = 3;

    private static final Origin NO_ORIGIN = new Origin(0, 0, List.of());

    private final ShardStore store;
    private final KnownKeySource knownKeys;
    private final Faults faults = new Faults();

    /** The cut-off ends that this copy has passed on, or does not reach. */
    final Set<Publication> settledEnds = ConcurrentHashMap.newKeySet();

    private @Nullable Remedy ordered = Remedy.RELOAD;
    private @Nullable Start start;
    private long catchUpSteps;
    private @Nullable LiveDay counting;
    private Origin origin = NO_ORIGIN;
    private long rescue;
    private long checkedSchedule;

    /** The ways back to counting. */
    enum Remedy {
        /** From this node's checkpoint. */
        RELOAD,
        /** From a peer's. */
        FETCH
    }

    /** A shard's part of a day's known keys. It must not block. */
    public interface KnownKeySource {
        /** Empty until their file has reached this node. */
        Optional<List<KnownKey>> of(Day day, int shard);
    }

    public ShardCopy(ShardStore store, KnownKeySource knownKeys) {
        this.knownKeys = knownKeys;
        this.store = store;
    }

    public ShardStore store() {
        return store;
    }

    public synchronized Collection<Cursor> wanted() {
        return ordered != null || counting == null ? List.of() : counting.get(DayTally::wanted);
    }

    public synchronized void accept(View view, List<DayTally.Answer> answers) {
        LiveDay day = counting;
        if (ordered == null && day != null) {
            boolean advances =
                    answers.stream().anyMatch(answer -> !answer.deltas().next().equals(answer.from()));
            if (advances
                    && faults.trouble() == null
                    && closedMinute() < view.progress().nextMinute() - 1) {
                catchUpSteps++;
            }
            guarded(view, () -> day.change(tally -> tally.accept(answers)));
        }
    }

    /** Rises while it counts the rows of minutes that are published already. */
    public synchronized long catchUpSteps() {
        return catchUpSteps;
    }

    /** Whether it reads its files, and has met no trouble. */
    public synchronized boolean isLoading() {
        return ordered != null && faults.trouble() == null;
    }

    public synchronized void accept(View view, Cursor from, DeadEnd end) {
        if (wanted().contains(from)) {
            ordered = end == DeadEnd.TRIMMED
                    ? faults.trimmed(from.openMinute())
                    : faults.diverged(from.shard(), view.progress().nextMinute());
        }
    }

    /** Does now what the next rows would begin with. */
    public synchronized void writeRun(View view) {
        LiveDay day = counting;
        if (ordered == null && day != null) {
            guarded(view, () -> day.change(DayTally::writeRun));
        }
    }

    /**
     * Closes the minutes that it can, and acts on the view.
     *
     * @param mostUnsavedBytes beyond this, minutes wait for a checkpoint
     * @return whether a minute closed
     */
    public synchronized boolean advance(View view, long mostUnsavedBytes) {
        int before = closedMinute();
        guarded(view, () -> {
            while (ordered == null && follow(view) && ordered == null && followSeeds(view)) {
                giveKnownKeys(view);
                closeMinutes(view, mostUnsavedBytes);
                if (!compare(view)) {
                    break;
                }
            }
        });
        return closedMinute() > before;
    }

    /** How long to wait before {@link #recover}; empty if it has nothing to do. */
    public synchronized Optional<Duration> recoveryDelay() {
        return ordered == null ? Optional.empty() : Optional.of(faults.delay());
    }

    /** Carries out the ordered remedy. After a failure the fault shows again, and orders another. */
    public void recover(View view, PeerFiles peers) {
        boolean fetching;
        int pastMinute;
        synchronized (this) {
            fetching = ordered == Remedy.FETCH && followsLedgersOf(view);
            pastMinute = faults.distrusted() ? 0 : durableMinute();
        }
        try {
            if (fetching) {
                fetch(view, peers, pastMinute);
            }
            resume(view, Recovery.start(store, view, peers), fetching);
        } catch (IOException | RuntimeException | InternalError | OutOfMemoryError e) {
            failed(e, fetching);
        }
    }

    public synchronized CounterCopy report(View view) {
        int next = view.progress().nextMinute();
        List<MinuteStamp> stamps = ordered != null
                        || counting == null
                        || !followsLedgersOf(view)
                        || counting.compare(view) == Match.DIFFERENT
                ? List.of()
                : counting.get(tally -> tally.stamps(next, view.progress().mostMinutesAtOnce()));
        boolean current = ordered == null
                && followsLedgersOf(view)
                && !faults.distrusted()
                && closedMinute() >= next - 1
                && store.unconfirmedClosings(view).isEmpty();
        String trouble = faults.trouble();
        List<Integer> missing = store.missingDays(view);
        return new CounterCopy(
                store.shard(),
                origin.firstMinute(),
                next,
                stamps.stream().map(MinuteStamp::digest).toList(),
                stamps.stream().map(MinuteStamp::history).toList(),
                counting == null ? List.of() : counting.get(tally -> tally.rowSums(next, stamps.size())),
                durableMinute(),
                current,
                DayRuns.of(store.lackedDays(view)),
                DayRuns.of(store.foundDays(view)),
                view.schedule().days().stream()
                                .filter(day -> day.givenUpShards().contains(store.shard()))
                                .anyMatch(day -> day.number() >= view.schedule().firstRetainedDay()
                                        && !missing.contains(day.number()))
                        || (trouble == null
                                && !settledEnds.containsAll(view.schedule().cutOffEnds())),
                missing.stream().anyMatch(store::isDamaged),
                store.archivedDays().tailSet(view.schedule().firstRetainedDay()).stream()
                        .anyMatch(day -> view.newestOf(day).isEmpty()
                                && view.schedule().day(day).map(Day::cutOff).isEmpty()),
                store.lacksDisk() && !(current && missing.isEmpty()),
                trouble == null ? store.trouble() : trouble);
    }

    /** Where the ledgers' streams stood at the end of the newest agreed minute, if this copy can vouch. */
    public synchronized Optional<List<Cursor>> publishedCursors(View view) {
        int minute = view.progress().firstUnagreedMinute() - 1;
        if (!followsLedgersOf(view) || faults.distrusted()) {
            return Optional.empty();
        }
        if (counting != null && counting.compare(view) != Match.DIFFERENT) {
            return counting.get(tally -> tally.positionAt(minute)).map(Position::read);
        }
        return Optional.ofNullable(start)
                .filter(next -> next.minute() == minute + 1)
                .map(Start::position)
                .map(Position::read);
    }

    public synchronized int closedMinute() {
        if (counting != null) {
            return counting.get(DayTally::closedMinute);
        }
        return start == null ? 0 : start.minute() - 1;
    }

    boolean distrusted() {
        return faults.distrusted();
    }

    /** Whether this copy will never count more of a day, nor load it again. */
    synchronized boolean isPast(int day) {
        return ordered == null && (counting != null || start != null) && day < Minutes.day(openMinute());
    }

    private void fetch(View view, PeerFiles peers, int pastMinute) throws IOException {
        try {
            peers.fetchNewest(store, view, pastMinute);
        } catch (IOException none) {
            if (faults.distrusted() || !store.takeBackNewest(view, pastMinute)) {
                throw none;
            }
        }
    }

    private int openMinute() {
        return counting == null
                ? closedMinute() + 1
                : Minutes.firstOf(counting.identity().day());
    }

    public synchronized int durableMinute() {
        int durable = counting == null ? closedMinute() : counting.durableMinute();
        for (LiveDay day : store.liveDays()) {
            int saved = day.durableMinute();
            if (day.identity().origin() == origin.firstMinute() && saved < day.get(DayTally::closedMinute)) {
                durable = Math.min(durable, saved);
            }
        }
        return durable;
    }

    /** Returns whether there is a day to count. */
    private boolean follow(View view) {
        if (!followsLedgersOf(view) || (counting == null && start == null)) {
            ordered = Remedy.RELOAD;
        } else if (counting != null) {
            boolean newSchedule = view.schedule().version() != checkedSchedule;
            checkedSchedule = view.schedule().version();
            if (store.isDamaged(counting.identity().day())
                    || !store.liveDays().contains(counting)
                    || (newSchedule
                            && ShardStore.planOf(view, counting.identity()).isEmpty())) {
                ordered = Remedy.RELOAD;
            }
        } else if (start != null) {
            begin(view, start);
        }
        return counting != null;
    }

    private void begin(View view, Start next) {
        int day = Minutes.day(next.minute());
        byte[] position = next.position();
        if (position == null) {
            boolean waits = view.lastDayWithout(store.shard())
                    .filter(before -> !before.closed())
                    .isPresent();
            ordered = waits ? null : Remedy.RELOAD;
        } else if (day < view.schedule().firstStoredDay()
                || store.archivedDays().contains(day)) {
            ordered = faults.trimmed(next.minute());
        } else if (store.liveDays().size() < MOST_LIVE_DAYS) {
            view.schedule()
                    .day(day)
                    .map(planned -> Plan.of(planned.plan(), store.priceTables))
                    .filter(plan -> plan.prices().isPresent())
                    .ifPresent(plan -> {
                        counting = store.begin(plan, origin.firstMinute(), next.minute(), position);
                        start = null;
                    });
        }
    }

    /** Returns false if minutes must be closed again. A halted controller may have lost the seed of one that was published. */
    private boolean followSeeds(View view) {
        LiveDay day = Objects.requireNonNull(counting);
        Salting salting = view.progress().salting();
        day.change(tally -> tally.follow(salting));
        if (!view.progress().halted() && day.get(tally -> tally.lastMinuteUnder(salting) < tally.closedMinute())) {
            ordered = Remedy.RELOAD;
        }
        return ordered == null;
    }

    private void giveKnownKeys(View view) {
        LiveDay day = Objects.requireNonNull(counting);
        int number = day.identity().day();
        if (day.get(DayTally::lacksKnownKeys)) {
            Optional<List<KnownKey>> keys =
                    view.schedule().day(number).flatMap(planned -> knownKeys.of(planned, store.shard()));
            if (keys.isPresent()) {
                day.change(tally -> tally.addKnownKeys(keys.get()));
            } else if (!view.mayBeCounted(number)) {
                ordered = faults.trimmed(closedMinute() + 1);
            }
        }
    }

    private void closeMinutes(View view, long mostUnsavedBytes) {
        int last = view.progress().nextMinute() + view.progress().mostMinutesAtOnce() - 1;
        long room = mostUnsavedBytes - store.unsavedBytes();
        Objects.requireNonNull(counting).change(tally -> {
            long limit = tally.unsavedBytes() + room;
            boolean closed = true;
            while (closed && tally.closedMinute() < last && tally.unsavedBytes() <= limit) {
                closed = tally.closeMinute();
            }
        });
    }

    /** Holds the day against its newest release, and returns whether the day is over. */
    private boolean compare(View view) {
        LiveDay day = Objects.requireNonNull(counting);
        Match match = day.compare(view);
        int minute = day.proof(view).map(Publication::minute).orElse(0);
        if (match == Match.DIFFERENT) {
            ordered = faults.differs(day.lastSavableMinute(view));
        } else if (match == Match.SAME) {
            faults.matched(minute);
            if (minute == Minutes.lastOf(day.identity().day())) {
                start = new Start(
                        minute + 1, day.get(tally -> tally.positionAt(minute)).orElseThrow());
                counting = null;
                return true;
            }
        }
        return false;
    }

    /** After an abandoned day or a rescued ledger, the rows that are not published may be gone. */
    private boolean followsLedgersOf(View view) {
        return origin.equals(view.topology().origin()) && view.topology().newestRescue() <= rescue;
    }

    private synchronized void resume(View view, Start next, boolean fetched) {
        faults.recovered(fetched, !followsLedgersOf(view));
        origin = view.topology().origin();
        rescue = view.topology().newestRescue();
        // A whole day is still held against its last release before the next one begins.
        LiveDay newest = store.live(Minutes.day(next.minute() - 1));
        counting = newest != null && newest.identity().origin() == origin.firstMinute() ? newest : null;
        start = counting == null ? next : null;
        ordered = null;
    }

    private synchronized void failed(Throwable cause, boolean fetching) {
        if (faults.recoveryFailed(cause)) {
            LOG.warn("Counter shard {} cannot go on: {}", store.shard(), faults.trouble());
        }
        if (!fetching) {
            counting = null;
            start = null;
        }
        ordered = null;
    }

    /** An exception may leave half of some rows applied, so the open minute is given up. */
    private void guarded(View view, Runnable counts) {
        try {
            counts.run();
        } catch (RuntimeException | InternalError | OutOfMemoryError e) {
            LOG.warn("Counter shard {} failed, and goes back to its checkpoint", store.shard(), e);
            ordered = faults.broke(view.progress().nextMinute(), e);
        }
    }
}
