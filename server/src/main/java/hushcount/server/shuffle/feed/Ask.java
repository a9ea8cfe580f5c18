package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.outbox.Cursor;

/**
 * Where a receiver stands in one ledger's stream.
 *
 * @param source the node whose copy of the ledger is to be read
 * @param counterShards whose rows are wanted, in rising order
 * @param patient every copy is being asked, so one that cannot help waits until it can, and does not refuse
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record Ask(String source, Cursor from, int[] counterShards, boolean patient) {}
