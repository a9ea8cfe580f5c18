package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.server.bucket.Bucket;
import hushcount.server.view.Day;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Keeps a cluster from leaving the only copy of its offloaded days behind in another folder. */
final class StoreMove {
    private StoreMove() {}

    /** An order cannot wait for years of days to be checked. So each must be listed there, and the first and last with all their pieces. */
    static Optional<String> objectionTo(Bucket next, List<Day> offloaded) {
        try {
            Set<Checkpoint> listed = Checkpoint.listIn(next);
            for (Day day : offloaded) {
                StoredDay stored = new StoredDay(next, day);
                Checkpoint last = stored.lastCheckpoint();
                boolean isSample = day.equals(offloaded.getFirst()) || day.equals(offloaded.getLast());
                if (!listed.contains(last)
                        || (isSample && !stored.shardsLackedBy(last, Set.of()).isEmpty())) {
                    return Optional.of(
                            "The new store.url lacks " + Minutes.formatDay(day.number())
                                    + ", which has left the nodes. Copy the objects there first. Or take store.local_days out, and wait until `hushcount status` shows no problem.");
                }
            }
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of("Some days have left the nodes, and the new store.url cannot be searched for them: "
                    + e.getMessage() + ".");
        }
    }
}
