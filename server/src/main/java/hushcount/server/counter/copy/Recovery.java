package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.tally.Position;
import hushcount.server.view.Day;
import hushcount.server.view.Origin;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.util.NavigableSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds where a shard goes on, from the newest of its files that can be used. */
final class Recovery {
    private Recovery() {}

    /**
     * Counting goes on with a day in memory if there is one for this minute, and else with an empty day.
     *
     * @param position at the end of the minute before; null for a new shard, until that minute is published
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Start(int minute, byte @Nullable [] position) {}

    /** The copy's newest file cannot be continued under the controller's plans. */
    static final class UnknownPlanException extends IOException {
        private static final long serialVersionUID = 1;

        UnknownPlanException(int day) {
            super("its counts of " + Minutes.formatDay(day)
                    + " were published under a plan or secret that the controller does not have");
        }
    }

    static Start start(ShardStore store, View view, PeerFiles peers) throws IOException {
        Start start = reloadOrReplace(store, view, peers);
        Optional<Publication> before = view.lastDayWithout(store.shard()).map(Day::closing);
        if (start.position() != null || before.isEmpty()) {
            return start;
        }
        try {
            return new Start(start.minute(), peers.fetchPosition(view, store.shard(), before.get()));
        } catch (IOException unknown) {
            // The day before may be lost, and the shard's other copies past it.
            return replace(store, view, peers, start.minute() - 1, unknown);
        }
    }

    /**
     * A copy that lags saves minutes that it cannot check yet, so its file may be under a wrong secret. It is replaced only
     * by one that matches a release: if the controller is the one that is wrong, no peer has such a file.
     */
    private static Start reloadOrReplace(ShardStore store, View view, PeerFiles peers) throws IOException {
        try {
            return reload(store, view);
        } catch (UnknownPlanException unknown) {
            if (view.progress().halted()) {
                throw unknown;
            }
            return replace(store, view, peers, 0, unknown);
        }
    }

    private static Start replace(ShardStore store, View view, PeerFiles peers, int pastMinute, IOException reason)
            throws IOException {
        try {
            peers.fetchNewest(store, view, pastMinute);
        } catch (IOException none) {
            reason.addSuppressed(none);
            throw reason;
        }
        return reload(store, view);
    }

    /** Forgets whatever is not published. */
    private static Start reload(ShardStore store, View view) throws IOException {
        store.save(view);
        NavigableSet<Integer> days = store.directory.logs();
        store.liveDays().forEach(day -> days.add(day.identity().day()));
        days.addAll(store.journal.inheritedDays());
        Optional<Commit> newest = Optional.empty();
        for (int day : days.tailSet(view.schedule().firstStoredDay())) {
            if (store.archivedDays().contains(day) && store.live(day) == null) {
                // A crash came between making the archive and deleting the log.
                Files.deleteIfExists(store.directory.log(day));
            } else {
                Optional<Commit> commit = store.load(view, day);
                newest = commit.isPresent() ? commit : newest;
            }
        }
        Integer archived = store.archivedDays().floor(Integer.MAX_VALUE);
        if (archived != null
                && archived > newest.map(commit -> commit.identity().day()).orElse(0)) {
            try {
                newest = Optional.of(store.archive(archived).commit());
            } catch (DamageException | InternalError e) {
                store.noteDamage(archived, e);
            }
        }
        Origin origin = view.topology().origin();
        Start first = view.lastDayWithout(store.shard())
                .map(day -> new Start(Minutes.firstOf(day.number() + 1), null))
                .orElseGet(() -> new Start(origin.firstMinute(), Position.of(origin)));
        return newest.isEmpty() || newest.get().identity().day() < Minutes.day(first.minute())
                ? first
                : after(newest.get(), view);
    }

    private static Start after(Commit commit, View view) throws IOException {
        Identity identity = commit.identity();
        boolean stored = identity.day() >= view.schedule().firstStoredDay();
        if (identity.origin() != view.topology().origin().firstMinute()
                || (stored && ShardStore.planOf(view, identity).isEmpty())) {
            throw new UnknownPlanException(identity.day());
        }
        return new Start(commit.lastSinceEpoch() + 1, commit.position());
    }
}
