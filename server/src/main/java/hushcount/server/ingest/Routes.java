package hushcount.server.ingest;

import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.View;
import hushcount.wire.IdHasher;
import hushcount.wire.RouteTable;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What producers are told of a view. */
final class Routes {
    private Routes() {}

    static RouteTable of(Genesis genesis, View view) {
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
                        .toList());
    }

    /** An event may count in any day that is planned and not closed. */
    private static List<String> fields(View view) {
        List<Day> days = view.schedule().days();
        return days.stream()
                .filter(day -> !day.closed() || day.number() == days.getLast().number())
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
