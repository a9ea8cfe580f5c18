package hushcount.server.view;

import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import java.util.List;
import java.util.Optional;

/** The nodes, and which of them run the controller. Of two rosters, the one with the higher version is newer. */
public record Roster(long version, List<NodeAddress> nodes, Placement controller) {
    /** Whether a node is kept free of shards, for the controller's sake. */
    public boolean spares(String node) {
        return Genesis.sparesController(nodes.size()) && controller.target().contains(node);
    }

    public List<NodeAddress> withoutSpared(List<NodeAddress> some) {
        return some.stream().filter(node -> !spares(node.id())).toList();
    }

    public Optional<NodeAddress> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }
}
