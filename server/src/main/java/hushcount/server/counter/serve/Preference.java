package hushcount.server.counter.serve;

import hushcount.env.Clock;
import hushcount.server.view.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The order in which to ask a shard's holders. A node that was just slow or unreachable comes last. */
final class Preference {
    private static final Duration AVOID_FOR = Duration.ofSeconds(5);

    private final Clock clock;
    private final String self;
    private final Map<String, Long> avoidedUntilNanos = new ConcurrentHashMap<>();

    Preference(Clock clock, String self) {
        this.clock = clock;
        this.self = self;
    }

    /** Small reads stay on this node if they can. Large ones are spread, each shard always to the same node's cache. */
    List<String> order(Topology topology, int shard, boolean bulk) {
        List<String> nodes = new ArrayList<>(topology.counters().get(shard).members());
        Collections.sort(nodes);
        Collections.rotate(nodes, shard);
        if (!bulk && nodes.remove(self)) {
            nodes.addFirst(self);
        }
        topology.counters().get(shard).target().stream()
                .filter(node -> !nodes.contains(node))
                .forEach(nodes::add);
        long now = clock.nanoTime();
        List<String> avoided = nodes.stream()
                .filter(node -> avoidedUntilNanos.getOrDefault(node, now) - now > 0)
                .toList();
        nodes.removeAll(avoided);
        nodes.addAll(avoided);
        return nodes;
    }

    void avoid(String node) {
        avoidedUntilNanos.put(node, clock.nanoTime() + AVOID_FOR.toNanos());
    }

    void trust(String node) {
        avoidedUntilNanos.remove(node);
    }
}
