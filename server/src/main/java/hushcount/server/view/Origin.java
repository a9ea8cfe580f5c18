package hushcount.server.view;

import hushcount.wire.HashRange;
import java.util.List;

/**
 * Where the ledgers' history begins: at the cluster's creation, or at the midnight after an abandoned day. The shards
 * named here begin empty, with {@code firstMinute} open, and answer {@code retry} until the clock reaches it. When the
 * origin changes, counters drop whatever is unpublished and go on from it.
 *
 * @param notBeforeMillis earlier events are late, since the ledgers that may have counted them are gone
 */
public record Origin(int firstMinute, long notBeforeMillis, List<Shard> shards) {
    public record Shard(int id, HashRange range) {}
}
