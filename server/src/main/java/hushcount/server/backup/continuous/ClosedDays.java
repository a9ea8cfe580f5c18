package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.rpc.RpcException;
import hushcount.server.settings.StoreAddress;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import hushcount.server.view.StoreWriter;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's care of closed days in the store: it uploads and checks them, and gives the {@link Sweeper} its proofs. For one thread. */
final class ClosedDays {
    private static final Logger LOG = LoggerFactory.getLogger(ClosedDays.class);

    private interface Step {
        void run() throws IOException;
    }

    /** Until the upgrade is finalized, which names the writer, a leader of 4.0.0 may leave more remnants. */
    private record Search(StoreAddress store, @Nullable StoreWriter writer) {}

    private final DayUpload uploads;
    private final Sweeper.Offloading nodes;
    private final BackupReach reach;

    /** The days whose pieces are looked for in every round, until all are there. */
    private final Set<Integer> doubted = new TreeSet<>();

    /** Files that have the right sizes, and did not read back. */
    private final Set<StoredFile> damaged = new HashSet<>();

    private final Set<String> remnants = new HashSet<>();
    private @Nullable Search lastSearch;
    private @Nullable StoreAddress withoutOldMarkers;
    private int lastDoubtedDay;
    private int minuteOfLastDoubt;
    private volatile List<String> unknownDays = List.of();

    ClosedDays(DayUpload uploads, Sweeper.Offloading nodes, BackupReach reach) {
        this.reach = reach;
        this.uploads = uploads;
        this.nodes = nodes;
    }

    /** One day's failure keeps no other from its turn. A halted cluster may have forgotten much, so it writes and deletes nothing. */
    void bringUpToDate(Round round) throws IOException {
        if (round.view().progress().halted()) {
            return;
        }
        NavigableSet<Checkpoint> listed = Checkpoint.listIn(round.bucket());
        doubtNextDay(round.view());
        List<String> failures = new ArrayList<>();
        Sweeper sweeper = new Sweeper(round);
        attempt("the retention is not noted", failures, sweeper::noteRetention);
        attempt("the versions of expired days are not found", failures, () -> searchOnce(round, sweeper));
        attempt("expired days are not deleted", failures, () -> unknownDays = sweeper.deleteExpired(remnants));
        for (Day day : retainedDays(round.view())) {
            attempt(Minutes.formatDay(day.number()) + " is not uploaded", failures, () -> careFor(day, round, listed));
        }
        eraseOldMarkers(round, sweeper, listed);
        if (!failures.isEmpty()) {
            throw new IOException(failures.getFirst());
        }
    }

    /** A failure is no problem of the backup, since the bucket may keep no versions, and the keys then need no right to them. */
    private void eraseOldMarkers(Round round, Sweeper sweeper, NavigableSet<Checkpoint> listed) {
        StoreAddress store = round.settings().address();
        try {
            if (!store.equals(withoutOldMarkers) && sweeper.eraseOldMarkers(listed)) {
                withoutOldMarkers = store;
            }
        } catch (IOException e) {
            LOG.debug("The store's old delete markers stay for now", e);
        }
    }

    /** The names of the days that only the store has, as of the last round. For any thread. */
    List<String> unknownDays() {
        return unknownDays;
    }

    /** A bucket with versioning lists thousands of entries for each day. */
    private void searchOnce(Round round, Sweeper sweeper) throws IOException {
        Schedule schedule = round.view().schedule();
        Search search = new Search(round.settings().address(), schedule.writer());
        if (!schedule.expired().isEmpty() && !search.equals(lastSearch)) {
            remnants.addAll(sweeper.findRemnants());
            lastSearch = search;
        }
    }

    private void careFor(Day day, Round round, NavigableSet<Checkpoint> listed) throws IOException {
        StoredDay stored = new StoredDay(round.bucket(), day);
        Checkpoint last = stored.lastCheckpoint();
        boolean mayLeave = mayLeaveTheNodes(day, round);
        boolean outdoesAnother = day.givenUpShards().isEmpty()
                && listed.headSet(last, false).reversed().stream()
                        .takeWhile(earlier -> earlier.day() == last.day())
                        .anyMatch(earlier -> earlier.history().equals(last.history()));
        boolean needsReceipt = outdoesAnother || (mayLeave && !day.offloaded());
        if (day.offloaded() && !mayLeave) {
            nodes.set(round.settings(), day, false);
        }
        // A folder that is new to this leader may be a copy in which a plan arrived without all its pieces.
        if (!needsReceipt
                && listed.contains(last)
                && reach.hasSeenWhole(round, last)
                && !doubted.contains(day.number())) {
            return;
        }
        doubted.add(day.number());
        List<Integer> lacking = stored.shardsLackedBy(last, damaged);
        if (!lacking.isEmpty()) {
            reach.noteIncomplete(round, last);
            nodes.set(round.settings(), day, false);
            uploads.storeClosed(round, day, lacking);
        } else if (needsReceipt || !listed.contains(last)) {
            // No node can open the plan, so it is written afresh in place of being read back.
            uploads.storePlan(round, day, last);
        }
        StoredDay.Receipt receipt = needsReceipt ? stored.readBack(last, damaged::add) : null;
        try {
            if (receipt != null) {
                Sweeper sweeper = new Sweeper(round);
                if (mayLeave) {
                    sweeper.offload(receipt, nodes);
                }
                sweeper.deleteOutdoneBy(receipt);
            }
        } finally {
            reach.noteWhole(round, last);
        }
        doubted.remove(day.number());
    }

    private static void attempt(String otherwise, List<String> failures, Step step) {
        try {
            step.run();
        } catch (IOException | CompletionException e) {
            failures.add(otherwise + " yet (" + RpcException.describe(e) + ")");
        }
    }

    /** A person or a bucket's lifecycle rule may delete objects at any time, so the days are checked in turn, one a minute. */
    private void doubtNextDay(View view) {
        List<Integer> days = retainedDays(view).stream().map(Day::number).toList();
        if (!days.isEmpty() && minuteOfLastDoubt != view.progress().nextMinute()) {
            minuteOfLastDoubt = view.progress().nextMinute();
            lastDoubtedDay = days.stream()
                    .filter(day -> day < lastDoubtedDay)
                    .findFirst()
                    .orElse(days.getFirst());
            doubted.add(lastDoubtedDay);
        }
    }

    /** The newest first. */
    private static List<Day> retainedDays(View view) {
        return view.schedule().days().reversed().stream()
                .filter(day -> day.state().isArchived()
                        && day.number() >= view.schedule().firstRetainedDay())
                .toList();
    }

    /** A day stays if a shard of it was given up or its end was cut off, since a node may yet turn up with the only copy. */
    private static boolean mayLeaveTheNodes(Day day, Round round) {
        Integer localDays = round.settings().localDays();
        int today = Minutes.day(round.view().progress().nextMinute());
        return localDays != null
                && day.number() < today - localDays
                && !round.view().mayBeCounted(day.number())
                && day.givenUpShards().isEmpty()
                && day.cutOff() == null;
    }
}
