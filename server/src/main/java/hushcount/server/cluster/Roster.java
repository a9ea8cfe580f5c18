package hushcount.server.cluster;

import hushcount.server.config.NodeAddress;
import java.util.List;
import java.util.Optional;

/** The nodes, and which of them run the controller. Of two rosters, the one with the higher version is newer. */
public record Roster(long version, List<NodeAddress> nodes, Placement controller) {
    public Optional<NodeAddress> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }
}
