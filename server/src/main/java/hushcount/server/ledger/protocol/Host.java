package hushcount.server.ledger.protocol;

import hushcount.server.catalogue.FrozenCatalogues;
import hushcount.wire.EventColumns;
import java.io.IOException;
import java.util.Optional;

/** What {@link Judging} needs of its node. It calls these on the judging thread, and none may call back at once.
 * Only {@link #findOlderIds} may wait for a disk, in the first hour after an upgrade's midnight, and a catalogue's page that is not cached. */
public interface Host {
    /** Work that waits for a disk. */
    interface Task {
        enum Kind {
            LOOK_UP,
            /** Of a slot or an excerpt that events wait for. */
            AWAITED_OPENING,
            /** Of a slot that keeps a follower warm, or replaces one that is open. */
            SPARE_OPENING
        }

        /** Runs on another thread. It throws nothing, but keeps its failure for {@link #finish}. */
        void run();

        /** Runs on the judging thread afterwards, also if judging was closed meanwhile. */
        void finish();
    }

    /** Proposes an entry to the log. Unless it is then known to be applied, {@link Judging#lost} must follow. */
    void propose(Position position, byte[] entry);

    void start(Task task, Task.Kind kind);

    /** The copy's files cannot be read, so it must be restored or refilled. This alone may close the judging at once. */
    void filesFailed(IOException cause);

    /** This copy's earlier days are erased, or are about to be. It never falls. */
    int firstKeptDay();

    /** Earlier days are over for every copy, so the log may say so. It never falls. */
    default int agreedFirstDay() {
        return firstKeptDay();
    }

    /** The bytes that open slots may take. A leader exceeds this only for a day's first events, and by one pass's excerpts. */
    long slotAllowance();

    /** The bytes of effects that the node can keep for one opening that no events wait for. */
    default long heapForSpareOpening() {
        return Long.MAX_VALUE;
    }

    /** The bytes of rows of later minutes that each of the shard's copies has the heap for. Further events of such minutes wait. */
    default long allowanceAhead() {
        return Long.MAX_VALUE;
    }

    /** Notes a change in the bytes of this shard's entries that wait in the heap for room in the log. */
    default void heldBack(long moreBytes) {}

    /** Whether those of all the node's shards take too much. */
    default boolean holdsBackTooMuch() {
        return false;
    }

    /** Sets the minute in which a ledger of an older format counted each event's id, or else a negative number. */
    void findOlderIds(EventColumns events, int[] countedMinutes);

    /** By default none, so that the events of a day which needs one wait. */
    default FrozenCatalogues catalogues() {
        return new FrozenCatalogues(_ -> Optional.empty());
    }

    /** Secret from producers. */
    long randomLong();
}
