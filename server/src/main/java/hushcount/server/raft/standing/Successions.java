package hushcount.server.raft.standing;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each member of a group, a number that rises whenever other files begin to vouch for it, as after a move or a refill.
 * The files that it left keep their identity, and only this shows that they are retired.
 */
public record Successions(Map<String, Long> byNode) {
    public static final Successions NONE = new Successions(Map.of());

    public Successions {
        byNode = Collections.unmodifiableMap(new TreeMap<>(byNode));
    }

    public static Successions one(String node, long number) {
        return new Successions(Map.of(node, number));
    }

    public static Successions knownTo(Collection<ReplicaStanding> standings) {
        return standings.stream().map(ReplicaStanding::successions).reduce(NONE, Successions::merge);
    }

    static Successions readFrom(ByteReader in) {
        Map<String, Long> byNode = new TreeMap<>();
        for (int left = in.readCount(); left > 0; left--) {
            byNode.put(in.readString(), in.readVarlong());
        }
        return new Successions(byNode);
    }

    public long of(String node) {
        return byNode.getOrDefault(node, 0L);
    }

    Successions merge(Successions other) {
        Map<String, Long> merged = new TreeMap<>(byNode);
        other.byNode.forEach((node, number) -> merged.merge(node, number, Math::max));
        return new Successions(merged);
    }

    public Successions without(String node) {
        Map<String, Long> rest = new TreeMap<>(byNode);
        rest.remove(node);
        return new Successions(rest);
    }

    void writeTo(ByteWriter out) {
        out.writeVarint(byNode.size());
        byNode.forEach((node, number) -> out.writeString(node).writeVarint(number));
    }
}
