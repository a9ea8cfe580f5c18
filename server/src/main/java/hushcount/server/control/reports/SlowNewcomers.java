package hushcount.server.control.reports;

import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The nodes that report, but do not finish a move. Such a node is passed over for as long as it was waited for, and then gets twice
 * the time, so that one which is only slow gets its copies in the end. Times are milliseconds on any steady clock.
 */
final class SlowNewcomers {
    static final long FIRST_PATIENCE_MILLIS = Duration.ofMinutes(10).toMillis();

    /**
     * A node says at once that its disk has no room, so trying it again costs little, and an operator who has freed some should
     * not wait long. The pause doubles with each refusal, up to the first patience.
     */
    static final long FIRST_DISK_PAUSE_MILLIS = Duration.ofSeconds(30).toMillis();

    private record Arrival(String shard, String node) {}

    private record Ban(long untilMillis, long nextPatienceMillis, long nextDiskPauseMillis, boolean forDisk) {
        static final Ban NONE = new Ban(Long.MIN_VALUE, FIRST_PATIENCE_MILLIS, FIRST_DISK_PAUSE_MILLIS, false);
    }

    private final Map<String, Ban> bans = new HashMap<>();
    private Map<Arrival, Long> since = Map.of();

    /**
     * @param isLed a ledger without a leader can send nothing, which is not its newcomer's fault
     * @param lacksDisk a node that says so is not waited for
     */
    void watch(Topology topology, Predicate<LedgerShard> isLed, Predicate<String> lacksDisk, long nowMillis) {
        Map<String, Placement> placements = new HashMap<>();
        placements.put("controller", topology.roster().controller());
        topology.ledgers().stream()
                .filter(shard -> shard.placement().moving() && isLed.test(shard))
                .forEach(shard -> placements.put("ledger " + shard.id(), shard.placement()));
        for (int shard = 0; shard < topology.counters().size(); shard++) {
            placements.put("counter " + shard, topology.counters().get(shard));
        }
        Map<Arrival, Long> present = new HashMap<>();
        placements.forEach((shard, placement) -> placement.arriving().stream()
                .map(node -> new Arrival(shard, node))
                .forEach(arrival -> present.put(arrival, since.getOrDefault(arrival, nowMillis))));
        since = present;
        since.forEach((arrival, sinceMillis) ->
                banIfOverdue(arrival.node(), lacksDisk.test(arrival.node()), sinceMillis, nowMillis));
    }

    boolean includes(String node, long nowMillis) {
        Ban ban = bans.get(node);
        return ban != null && nowMillis < ban.untilMillis();
    }

    boolean includesForDisk(String node, long nowMillis) {
        Ban ban = bans.get(node);
        return ban != null && ban.forDisk() && includes(node, nowMillis);
    }

    private void banIfOverdue(String node, boolean lacksDisk, long sinceMillis, long nowMillis) {
        if (includes(node, nowMillis)) {
            return;
        }
        Ban last = bans.getOrDefault(node, Ban.NONE);
        long patience = last.nextPatienceMillis();
        long diskPause = last.nextDiskPauseMillis();
        if (lacksDisk) {
            long nextDiskPause = Math.min(2 * diskPause, FIRST_PATIENCE_MILLIS);
            bans.put(node, new Ban(nowMillis + diskPause, patience, nextDiskPause, true));
        } else if (nowMillis - sinceMillis > patience) {
            bans.put(node, new Ban(nowMillis + patience, 2 * patience, diskPause, false));
        }
    }
}
