package hushcount.server.view;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.AddressBook;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes, and which of them run the controller. Of two rosters, the one with the higher version is newer.
 *
 * @param cells each node is in one; see {@link Cells}. Stored format 1 names none, and all its nodes are one cell.
 * @param removed the ids that have left for good; unknown in stored formats 1 and 2
 * @param certifiedFrom for the members whose older certificates are refused, the time from which theirs must be valid. The same for {@link AddressBook#JOIN_SECRETS}.
 * @param maintenance the members that the operator may stop, with the time until which that holds
 * @param level only a view's is to be believed, since a node's first roster is only a guess
 * @param suspended the silent members that may give no verdicts until they have reported, since an order waits to write them off. Each has
 *     the version of the view in which that was decided. None before level 6.
 */
public record Roster(
        long version,
        List<NodeAddress> nodes,
        Placement controller,
        List<List<String>> cells,
        @Nullable List<String> removed,
        Map<String, Instant> certifiedFrom,
        Map<String, Instant> maintenance,
        Level level,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> suspended) {
    public Roster {
        cells = Objects.requireNonNullElseGet(cells, () -> oneCell(nodes));
        certifiedFrom = ofMembers(certifiedFrom, nodes, AddressBook.JOIN_SECRETS);
        maintenance = ofMembers(maintenance, nodes);
        level = Objects.requireNonNullElse(level, Level.FIRST);
        suspended = ofMembers(suspended, nodes);
    }

    /** One that no node has left. */
    public Roster(long version, List<NodeAddress> nodes, Placement controller, List<List<String>> cells) {
        this(version, nodes, controller, cells, List.of(), Map.of(), Map.of(), Level.FIRST, Map.of());
    }

    /** One whose nodes are also all one cell. */
    public Roster(long version, List<NodeAddress> nodes, Placement controller) {
        this(version, nodes, controller, oneCell(nodes));
    }

    private static List<List<String>> oneCell(List<NodeAddress> nodes) {
        return List.of(nodes.stream().map(NodeAddress::id).toList());
    }

    private static <T> Map<String, T> ofMembers(
            @Nullable Map<String, T> byNode, List<NodeAddress> nodes, String... others) {
        Map<String, T> kept = new TreeMap<>(Objects.requireNonNullElse(byNode, Map.of()));
        if (!kept.isEmpty()) {
            kept.keySet()
                    .retainAll(Stream.concat(nodes.stream().map(NodeAddress::id), Stream.of(others))
                            .collect(Collectors.toSet()));
        }
        return Collections.unmodifiableMap(kept);
    }

    /** The cells stay as they were, and may need to be arranged anew. */
    public Roster withNodes(List<NodeAddress> members, Placement newController) {
        return new Roster(
                version, members, newController, cells, removed, certifiedFrom, maintenance, level, suspended);
    }

    public Roster withCells(List<List<String>> changed) {
        return new Roster(version, nodes, controller, changed, removed, certifiedFrom, maintenance, level, suspended);
    }

    public Roster withCertifiedFrom(String node, Instant time) {
        Map<String, Instant> times = new HashMap<>(certifiedFrom);
        times.put(node, time);
        return new Roster(version, nodes, controller, cells, removed, times, maintenance, level, suspended);
    }

    public Roster withMaintenance(Map<String, Instant> changed) {
        return new Roster(version, nodes, controller, cells, removed, certifiedFrom, changed, level, suspended);
    }

    public Roster withSuspended(Map<String, Long> changed) {
        return new Roster(version, nodes, controller, cells, removed, certifiedFrom, maintenance, level, changed);
    }

    public Roster with(Level changed) {
        return new Roster(version, nodes, controller, cells, removed, certifiedFrom, maintenance, changed, suspended);
    }

    public Roster withVersion(long changed) {
        return new Roster(changed, nodes, controller, cells, removed, certifiedFrom, maintenance, level, suspended);
    }

    public Roster withRemoved(@Nullable List<String> ids) {
        return new Roster(version, nodes, controller, cells, ids, certifiedFrom, maintenance, level, suspended);
    }

    /** False for a member, and for a node that was added since. */
    public boolean mayHaveRemoved(String node) {
        return removed == null || removed.contains(node);
    }

    public boolean hasRemoved(String node) {
        return removed != null && removed.contains(node) && node(node).isEmpty();
    }

    /** Whether a node is kept free of shards, for the controller's sake. */
    public boolean spares(String node) {
        return Genesis.sparesController(nodes.size()) && controller.target().contains(node);
    }

    public List<NodeAddress> withoutSpared(List<NodeAddress> some) {
        return some.stream().filter(node -> !spares(node.id())).toList();
    }

    public Optional<NodeAddress> nodeAt(String host, int port) {
        return nodes.stream()
                .filter(node -> node.host().equals(host) && node.port() == port)
                .findFirst();
    }

    public Optional<NodeAddress> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }
}
