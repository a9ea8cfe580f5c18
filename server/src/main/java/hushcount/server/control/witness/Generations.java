package hushcount.server.control.witness;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * How often each node's {@link Witness} has been adopted, as far as is known. A folder that a node was moved away from keeps
 * its identity, and only this shows that it has a successor.
 */
public record Generations(Map<String, Integer> byNode) {
    public static final Generations NONE = new Generations(Map.of());

    public Generations {
        byNode = Collections.unmodifiableMap(new TreeMap<>(byNode));
    }

    public int of(String node) {
        return byNode.getOrDefault(node, 0);
    }

    public Generations next(String node) {
        return merge(new Generations(Map.of(node, of(node) + 1)));
    }

    public Generations merge(Generations other) {
        Map<String, Integer> merged = new TreeMap<>(byNode);
        other.byNode.forEach((node, generation) -> merged.merge(node, generation, Math::max));
        return new Generations(merged);
    }
}
