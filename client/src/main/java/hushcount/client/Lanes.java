package hushcount.client;

import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Shard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A lane for each shard of the current route, and the way from a listener's hash to its lane. */
final class Lanes {
    private static final int BUCKET_BITS = 12;

    private ShardLane[] lanes = {};
    private long[] lastHashes = {};
    // The first lane that each prefix of a hash can fall in; a binary search would mispredict at every step.
    private final int[] firstLaneOfBucket = new int[1 << BUCKET_BITS];

    // One instance while the fields stay the same, so that all lanes share a submission's projection.
    private List<String> fields = List.of();

    private final Stamper stamper;

    Lanes(RouteTable route, Stamper stamper) {
        this.stamper = stamper;
        follow(route);
    }

    ShardLane[] all() {
        return lanes;
    }

    void add(Submission submission) {
        EventBuffer events = submission.events;
        for (int index = 0; index < events.size(); index++) {
            if (events.recordBytes(index) > 0) {
                add(submission, index);
            }
        }
    }

    private void add(Submission submission, int index) {
        long hash = submission.events.listenerHash(index);
        int lane = firstLaneOfBucket[(int) (hash >>> (Long.SIZE - BUCKET_BITS))];
        while (Long.compareUnsigned(hash, lastHashes[lane]) > 0) {
            lane++;
        }
        lanes[lane].add(submission, index);
    }

    /** Keeps the lanes of shards whose range and fields are unchanged, and routes the others' events anew. */
    void follow(RouteTable route) {
        fields = route.fields().equals(fields) ? fields : route.fields();
        Map<Integer, ShardLane> before = new LinkedHashMap<>();
        for (ShardLane lane : lanes) {
            before.put(lane.shard().id(), lane);
        }
        List<ShardLane> after = new ArrayList<>();
        for (Shard shard : route.shards()) {
            ShardLane lane = before.get(shard.id());
            if (lane != null && lane.suits(shard, fields)) {
                before.remove(shard.id());
                lane.update(shard);
                after.add(lane);
            } else {
                after.add(new ShardLane(shard, fields, stamper));
            }
        }
        index(after);
        for (ShardLane retired : before.values()) {
            retired.retire().forEach(batch -> batch.forEach(this::add));
        }
    }

    private void index(List<ShardLane> inOrder) {
        lanes = inOrder.toArray(ShardLane[]::new);
        lastHashes =
                inOrder.stream().mapToLong(lane -> lane.shard().range().last()).toArray();
        int lane = 0;
        for (int bucket = 0; bucket < firstLaneOfBucket.length; bucket++) {
            while (Long.compareUnsigned((long) bucket << (Long.SIZE - BUCKET_BITS), lastHashes[lane]) > 0) {
                lane++;
            }
            firstLaneOfBucket[bucket] = lane;
        }
    }
}
