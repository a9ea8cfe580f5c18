package hushcount.server.raft;

import java.io.IOException;
import java.util.List;

/**
 * For a {@link ReplicatedMachine} whose entries have parts that must be erased at a day's end, even by a replica that has no
 * leader and so cannot shorten its log. The log encrypts those parts under a key of its own for each day, which {@link
 * hushcount.server.store.DayKeys#destroyBefore} destroys.
 *
 * <p>From then on the parts read as zeros, on this replica and on any to which it sends the entries.
 */
public interface ErasableEntries {
    /** So many of an entry's bytes, which belong to one day. */
    record Part(int day, int offset, int length) {}

    /** They must not overlap. Comes on any thread, also while the machine is not loaded. */
    List<Part> erasablePartsOf(byte[] entry);

    /**
     * Comes before an entry is written, in the same way. Throws if this replica could never apply it, because a {@link LogRewriter} has
     * erased what it needs. The replica then starts again, and has not helped to commit the entry.
     */
    default void requireStorable(byte[] entry) throws IOException {}
}
