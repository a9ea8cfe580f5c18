package hushcount.server.http;

import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Tells a caller whom else it can ask, so that it outlives the node that it was pointed at. */
public final class OtherNodes {
    /** A request's header: the {@code HOST:PORT} that the caller dialled. */
    public static final String DIALLED = "Hushcount-Dialled";

    /** The answer's header: a few nodes' {@code HOST:PORT}, apart by commas. */
    public static final String NODES = "Hushcount-Nodes";

    /** A caller that is cut off waits for each in turn. */
    private static final int MOST_NAMED = 8;

    private OtherNodes() {}

    /**
     * Nothing for a caller behind a proxy, who need not know the nodes and may not reach them. Producers are told anyway, as
     * their route names the nodes too, but not of nodes on loopback: on the producer's machine, those addresses may be another cluster's.
     */
    static Optional<String> toName(List<NodeAddress> nodes, String dialled, Role caller) {
        String direct = dialled.replaceFirst("^localhost:", "127.0.0.1:");
        boolean dialledANode = nodes.stream()
                .map(NodeAddress::authority)
                .anyMatch(address -> address.equalsIgnoreCase(dialled) || address.equals(direct));
        if (!dialledANode
                && (caller != Role.INGEST
                        || nodes.stream().map(NodeAddress::host).anyMatch(NodeAddress::isLoopback))) {
            return Optional.empty();
        }
        return Optional.of(ThreadLocalRandom.current()
                .ints(0, nodes.size())
                .distinct()
                .limit(Math.min(MOST_NAMED, nodes.size()))
                .mapToObj(index -> nodes.get(index).authority())
                .collect(Collectors.joining(",")));
    }
}
