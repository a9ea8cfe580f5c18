/**
 * Writes a minute's rows to the disk while they are counted, so that its release waits for one short sync and not for a checkpoint
 * of every shard. A journal is read only if the node stops before those checkpoints have followed.
 */
@NullMarked
package hushcount.server.counter.journal;

import org.jspecify.annotations.NullMarked;
