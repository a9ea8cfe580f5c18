package hushcount.client;

import hushcount.wire.RouteTable.Shard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A lane for each shard of the current route. */
final class Lanes {
    private final Stamper stamper;
    private final FieldCheck check;
    private ShardLane[] lanes = {};
    private ShardIndex shards;

    Lanes(ShardIndex shards, Stamper stamper, FieldCheck check) {
        this.check = check;
        this.stamper = stamper;
        this.shards = shards;
        follow(shards);
    }

    ShardLane[] all() {
        return lanes;
    }

    /** A run that was made for a shard which has split since is split too. */
    void add(PendingRun given) {
        PendingRun pending = given.validFor(shards.route().fields(), lacking -> check.hold(new Lacking(lacking)));
        int first = shards.positionOf(pending.run.range.first());
        int last = shards.positionOf(pending.run.range.last());
        for (int position = first; position <= last; position++) {
            ShardLane lane = lanes[position];
            lane.add(first == last ? pending : pending.within(lane.shard().range()));
        }
    }

    /** Limits the lanes by the {@link Headway} of the slowest, but holds back no event from before that time. */
    void keepTogether(long dueMillis, long now) {
        long limit = Headway.NO_LIMIT;
        for (ShardLane lane : lanes) {
            limit = Math.min(limit, lane.headway().limitMillis(now));
        }
        for (ShardLane lane : lanes) {
            lane.limitTo(lane.headway().limitMillis(now) == limit ? Headway.NO_LIMIT : Math.max(limit, dueMillis));
        }
    }

    /** Keeps the lanes of shards whose range and fields are unchanged, and routes the others' events anew. */
    void follow(ShardIndex newer) {
        List<String> fields = newer.route().fields();
        Map<Integer, ShardLane> before = new LinkedHashMap<>();
        for (ShardLane lane : lanes) {
            before.put(lane.shard().id(), lane);
        }
        List<ShardLane> after = new ArrayList<>();
        for (Shard shard : newer.route().shards()) {
            ShardLane lane = before.get(shard.id());
            if (lane != null && lane.suits(shard, fields)) {
                before.remove(shard.id());
                lane.update(shard);
                after.add(lane);
            } else {
                after.add(new ShardLane(shard, fields, stamper));
            }
        }
        lanes = after.toArray(ShardLane[]::new);
        shards = newer;
        for (ShardLane retired : before.values()) {
            retired.retire().forEach(this::add);
        }
    }

    private final class Lacking implements FieldCheck.Held {
        private final PendingRun pending;

        Lacking(PendingRun pending) {
            this.pending = pending;
        }

        @Override
        public void release(List<String> needed) {
            add(pending.refuseLacking(needed));
        }

        @Override
        public void giveUp() {
            pending.settle();
        }

        @Override
        public boolean isWanted() {
            return pending.isWanted();
        }
    }
}
