package hushcount.server.control.orders;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides who joins with a join secret, and which secrets still serve. The methods throw {@link Refusal}. */
public record Joins(Administration admin) {
    /** The name on a joining node's certificate. No member's id has a space, so only a join secret gives one. */
    public static final String APPLICANT = "new node";

    public record Request(String host, int port, String zone) {
        public Request {
            var _ = new NodeAddress("checked", host, port, zone);
        }
    }

    /**
     * Answers with the member at that address, which is added if there is none. An address never has two ids at once, since calls
     * for the old one would reach the new, whose answers would then count twice.
     */
    public Decision admit(Request request) {
        Roster roster = admin.state().topology().roster();
        Optional<NodeAddress> known = roster.nodeAt(request.host(), request.port());
        if (known.isPresent()) {
            return new Decision(admin.state(), null, known.get());
        }
        if (admin.state().progress().holds(Progress.Hold.UNCLAIMED)) {
            throw new Refusal(409, Progress.UNCLAIMED_REASON);
        }
        Stream<String> used =
                Stream.concat(roster.nodes().stream().map(NodeAddress::id), admin.state().policy().removed().stream());
        NodeAddress node = new NodeAddress(
                "n" + (NodeAddress.highestNumber(used) + 1), request.host(), request.port(), request.zone());
        Decision added = Auditing.decide(admin, new AdminRequest.AddNode(node));
        return new Decision(added.next(), added.action(), node);
    }

    /** Refuses to cut off a running member that is to stay. One that is down signs anew when it starts. */
    public void requireNoneInUseBefore(Instant before, Map<String, Instant> secretsByNode) {
        List<String> behind = secretsByNode.entrySet().stream()
                .filter(node -> node.getValue().isBefore(before)
                        && !admin.state().policy().draining().contains(node.getKey()))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        if (!behind.isEmpty()) {
            throw new Refusal(409, "These nodes still use an older join secret: " + String.join(", ", behind) + ".");
        }
    }
}
