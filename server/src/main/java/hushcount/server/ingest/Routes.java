package hushcount.server.ingest;

import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Cells;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import hushcount.server.view.View;
import hushcount.wire.IdHasher;
import hushcount.wire.RouteTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What producers are told of a view. Each form is made when it is first asked for. */
final class Routes {
    private final View view;
    private final String self;
    private final Cells cells;
    private final RouteTable table;
    private final Map<Integer, byte[]> encoded = new HashMap<>();
    private @Nullable RouteTable own;

    Routes(Genesis genesis, View view, String self) {
        this.view = view;
        this.self = self;
        cells = Cells.of(view.topology().roster());
        RouteTable plain = plain(genesis, view);
        table = cells.relayed() ? plain.withCells(holders(plain, view.topology().roster().cells().stream())) : plain;
    }

    long version() {
        return view.version();
    }

    RouteTable forProducers() {
        return table;
    }

    synchronized byte[] encoded(int newestFormat) {
        return encoded.computeIfAbsent(
                newestFormat, format -> table.forFormat(format).encode());
    }

    /** For events that came over HTTP. This node's cell needs no door, and the others' begin with its own relays. */
    synchronized RouteTable forSelf() {
        if (own == null) {
            own = table.withCells(holders(
                    table,
                    IntStream.range(0, cells.count())
                            .filter(cell -> cells.relayed()
                                    && (cell != cells.cellOf(self)
                                            || cells.roster().spares(self)))
                            .mapToObj(cell -> cells.relays(self, cell))));
        }
        return own;
    }

    /** A node without a ledger is no door: it is gone, leaving, or kept for the controller. */
    private static List<List<RouteTable.Node>> holders(RouteTable route, Stream<List<String>> cells) {
        Map<String, RouteTable.Node> holders =
                route.nodes().stream().collect(Collectors.toMap(RouteTable.Node::id, node -> node));
        return cells.map(cell -> cell.stream()
                        .filter(holders::containsKey)
                        .map(holders::get)
                        .toList())
                .filter(cell -> !cell.isEmpty())
                .toList();
    }

    private static RouteTable plain(Genesis genesis, View view) {
        IdHasher hasher = new IdHasher(
                genesis.listenerKey().k0(),
                genesis.listenerKey().k1(),
                genesis.eventKey().k0(),
                genesis.eventKey().k1());
        Map<String, RouteTable.Node> nodes = view.topology().roster().nodes().stream()
                .collect(Collectors.toMap(
                        NodeAddress::id, node -> new RouteTable.Node(node.id(), node.host(), node.ingestPort())));
        return new RouteTable(
                view.version(),
                hasher,
                fields(view),
                view.topology().ledgers().stream()
                        .map(shard -> route(shard, nodes))
                        .toList(),
                List.of(),
                lastRescue(view));
    }

    private static long lastRescue(View view) {
        return view.topology().ledgers().stream()
                .mapToLong(LedgerShard::lastRescue)
                .max()
                .orElse(0);
    }

    /** A text that changes whenever acknowledged events may have been dropped, and at no other time. */
    String writeOffs() {
        return view.run() + "." + table.lastRescue();
    }

    /** An event may count in any day that is planned and not closed, but none that a restore has halted. */
    private static List<String> fields(View view) {
        // The fields of restored days may not be those of the first plan to come.
        List<Day> days = view.progress().holds(Progress.Hold.UNBEGUN)
                ? List.of()
                : view.schedule().days();
        boolean ending = view.progress().holds(Progress.Hold.RESTORED);
        return days.stream()
                .filter(day -> !(day.closed() || ending)
                        || day.number() == days.getLast().number())
                .flatMap(day -> day.plan().calibration().parameters().fields().stream())
                .distinct()
                .toList();
    }

    private static RouteTable.Shard route(LedgerShard shard, Map<String, RouteTable.Node> nodes) {
        return new RouteTable.Shard(
                shard.id(),
                shard.range(),
                shard.placement().holders().stream()
                        .filter(nodes::containsKey)
                        .map(nodes::get)
                        .toList());
    }
}
