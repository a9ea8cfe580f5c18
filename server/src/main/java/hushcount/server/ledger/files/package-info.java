/**
 * What one copy of a ledger shard keeps on disk about its listeners. {@link hushcount.server.ledger.files.ShardFiles} is
 * the way in.
 *
 * <p>A day's listeners are divided into <i>slots</i>, by ranges of their hashes. A slot's state is its <i>image</i> plus its
 * <i>tail</i>: the later effects, which lie in the day's <i>runs</i> or are still <i>pending</i> in memory. A
 * <i>checkpoint</i> merges the runs into a new image, and moves their ids to the slot's <i>id files</i>. No file ever
 * changes, so a snapshot is a <i>manifest</i> and hard links. All files of a day lie in one folder and are encrypted under one
 * key, which erasure destroys.
 *
 * <p>Nothing here has a thread or a clock. A call that needs the disk blocks its caller.
 */
@NullMarked
package hushcount.server.ledger.files;

import org.jspecify.annotations.NullMarked;
