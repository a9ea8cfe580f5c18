package hushcount.server.http;

import hushcount.server.admin.Refusal;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import hushcount.server.view.Roster;
import hushcount.server.view.View;
import hushcount.wire.Greeting;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells a caller whom else it can ask, so that it outlives the node that it was pointed at. */
public final class OtherNodes {
    public static final String DIALLED = Greeting.DIALLED_HEADER;

    /** The answer's header: a few nodes' {@code HOST:PORT}, apart by commas. */
    public static final String NODES = "Hushcount-Nodes";

    /**
     * A header that comes with the nodes for a caller behind a proxy, who repeats it to those nodes. A rehearsal has the live nodes'
     * addresses, keys and tokens, so only this keeps its producers from going on at the live cluster.
     */
    public static final String RUN = "Hushcount-Run";

    /** A caller that is cut off waits for each in turn. */
    private static final int MOST_NAMED = 8;

    private OtherNodes() {}

    /**
     * The headers of an answer. Throws {@link Refusal} if another run of the cluster has sent the caller here.
     *
     * @param expectedRun the request's {@link #RUN}
     */
    static Map<String, String> headersFor(View view, String dialled, @Nullable String expectedRun, Role caller) {
        String run = view.run();
        if (expectedRun != null && !expectedRun.equals(run)) {
            throw new Refusal(
                    503, "Another run of this cluster has named this node. Ask the address that you were given.");
        }
        List<NodeAddress> nodes = view.topology().roster().nodes();
        boolean isDirect = isANode(nodes, dialled);
        return toName(nodes, dialled, caller)
                .filter(_ -> isDirect || !view.progress().halted())
                .map(named -> isDirect ? Map.of(NODES, named) : Map.of(NODES, named, RUN, run))
                .orElse(Map.of());
    }

    /** The run that goes with the Java client's route, as {@link Greeting} has it. */
    static Optional<String> runOfRoute(View view, @Nullable String dialled) {
        Roster roster = view.topology().roster();
        return dialled == null || isANode(roster.nodes(), dialled) ? Optional.empty() : Optional.of(runOf(view));
    }

    /** A halted cluster may yet become a rehearsal, so it names a run that no cluster has. */
    static String runOf(View view) {
        return view.progress().halted() ? Greeting.HALTED : view.run();
    }

    private static boolean isANode(List<NodeAddress> nodes, String dialled) {
        String direct = dialled.replaceFirst("^localhost:", "127.0.0.1:");
        return nodes.stream()
                .map(NodeAddress::authority)
                .anyMatch(address -> address.equalsIgnoreCase(dialled) || address.equals(direct));
    }

    /**
     * Nothing for a caller behind a proxy, who need not know the nodes and may not reach them. Producers are told anyway, as
     * their route names the nodes too, but not of nodes on loopback: on the producer's machine, those addresses may be another cluster's.
     */
    static Optional<String> toName(List<NodeAddress> nodes, String dialled, Role caller) {
        if (!isANode(nodes, dialled)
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
