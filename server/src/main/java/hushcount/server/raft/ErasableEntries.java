package hushcount.server.raft;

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
}
