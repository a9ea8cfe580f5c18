package hushcount.server.counter.copy;

import hushcount.server.cluster.Origin;
import hushcount.server.cluster.View;
import hushcount.server.config.Minutes;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.tally.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.util.NavigableSet;
import java.util.Optional;

/** Finds where a shard goes on, from the newest of its files that can be used. */
final class Recovery {
    private Recovery() {}

    /**
     * Counting goes on with a day in memory if there is one for this minute, and else with an empty day.
     *
     * @param position at the end of the minute before
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Start(int minute, byte[] position) {}

    /** Forgets whatever is not published. */
    static Start reload(ShardStore store, View view) throws IOException {
        store.save(view);
        NavigableSet<Integer> days = store.directory.logs();
        store.liveDays().forEach(day -> days.add(day.identity().day()));
        Optional<Commit> newest = Optional.empty();
        for (int day : days.tailSet(view.schedule().firstRetainedDay())) {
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
        if (newest.isEmpty() || newest.get().identity().day() < Minutes.day(origin.firstMinute())) {
            return new Start(origin.firstMinute(), Position.of(origin));
        }
        return after(newest.get(), view);
    }

    private static Start after(Commit commit, View view) throws IOException {
        Identity identity = commit.identity();
        boolean retained = identity.day() >= view.schedule().firstRetainedDay();
        if (identity.origin() != view.topology().origin().firstMinute()
                || (retained && ShardStore.planOf(view, identity).isEmpty())) {
            throw new IOException("its counts of " + Minutes.formatDay(identity.day())
                    + " were published under a plan or secret that the controller does not have");
        }
        return new Start(commit.lastSinceEpoch() + 1, commit.position());
    }
}
