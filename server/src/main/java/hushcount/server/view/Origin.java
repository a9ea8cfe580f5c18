package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.wire.HashRange;
import java.util.List;

/**
 * Where the ledgers' history begins: at the cluster's creation, or at the midnight after an abandoned day. The shards
 * named here begin empty, with {@code firstMinute} open, and answer {@code retry} until the clock reaches it. When the
 * origin changes, counters drop whatever is unpublished and go on from it.
 *
 * @param notBeforeMillis earlier events are late, since the ledgers that may have counted them are gone
 * @param run random, so that two recoveries of one day differ; 0 at the cluster's creation, and below level 7
 */
public record Origin(
        int firstMinute,
        long notBeforeMillis,
        List<Shard> shards,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long run) {
    public record Shard(int id, HashRange range) {}

    public Origin(int firstMinute, long notBeforeMillis, List<Shard> shards) {
        this(firstMinute, notBeforeMillis, shards, 0);
    }

    public Origin withRun(long drawn) {
        return new Origin(firstMinute, notBeforeMillis, shards, drawn);
    }
}
