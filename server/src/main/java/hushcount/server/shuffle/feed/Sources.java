package hushcount.server.shuffle.feed;

import hushcount.server.view.LedgerShard;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes that have each ledger's rows, and which of them is best to ask. */
final class Sources {
    private final String self;
    private final Map<Integer, List<String>> holders = new HashMap<>();
    private final Map<Integer, String> leaders = new HashMap<>();

    Sources(String self) {
        this.self = self;
    }

    /** A child is on its parent's nodes, and may seal before the controller lists it. */
    void follow(Topology topology) {
        holders.clear();
        for (LedgerShard shard : topology.ledgers()) {
            List<String> nodes = shard.placement().holders();
            holders.put(shard.id(), nodes);
            if (shard.splitChild() != 0) {
                holders.putIfAbsent(shard.splitChild(), nodes);
            }
        }
        leaders.keySet().retainAll(holders.keySet());
    }

    /** @param leader empty if the source knows none, in which case it is still the best that is known */
    void delivered(int ledger, String source, String leader) {
        leaders.put(ledger, leader.isEmpty() ? source : leader);
    }

    /**
     * The leader has the seals first, and this node's own copy costs no network.
     *
     * @param hurried whether a seal is near
     */
    List<String> ranked(int ledger, boolean hurried) {
        List<String> nodes = holders.getOrDefault(ledger, List.of());
        List<String> leaderFirst = withFirst(nodes, leaders.getOrDefault(ledger, ""));
        return hurried ? leaderFirst : withFirst(leaderFirst, self);
    }

    private static List<String> withFirst(List<String> nodes, String first) {
        if (nodes.indexOf(first) <= 0) {
            return nodes;
        }
        List<String> moved = new ArrayList<>(nodes);
        moved.remove(first);
        moved.addFirst(first);
        return moved;
    }
}
