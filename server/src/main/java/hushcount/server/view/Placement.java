package hushcount.server.view;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes that hold a shard. While {@code target} differs from {@code members} the shard is moving: the nodes of
 * both hold it, and once the new ones have caught up the controller makes {@code target} the members. A Raft group
 * prefers its first target as leader.
 */
public record Placement(List<String> members, List<String> target) {
    /** A large cluster's view names each node a dozen times. */
    public Placement {
        members = members.stream().map(String::intern).toList();
        target = target.equals(members)
                ? members
                : target.stream().map(String::intern).toList();
    }

    public static Placement on(List<String> nodes) {
        return new Placement(nodes, nodes);
    }

    public boolean moving() {
        return !Set.copyOf(members).equals(Set.copyOf(target));
    }

    /** Every node that should hold a copy now, the preferred leader first. */
    public List<String> holders() {
        return Stream.concat(target.stream(), members.stream()).distinct().toList();
    }

    public List<String> arriving() {
        return target.stream().filter(node -> !members.contains(node)).toList();
    }

    public List<String> leaving() {
        return members.stream().filter(node -> !target.contains(node)).toList();
    }

    public boolean heldBy(String node) {
        return members.contains(node) || target.contains(node);
    }
}
