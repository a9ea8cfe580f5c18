package hushcount.server.control.status;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.admin.Status;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells the operator which nodes their groups have left out. */
public final class ShrunkGroups {
    private final Map<String, List<String>> groupsByNode = new TreeMap<>();

    public ShrunkGroups(Topology topology, NodeReports nodeReports, List<String> controllerVoters) {
        note("the controller", topology.roster().controller(), controllerVoters);
        for (LedgerShard shard : topology.ledgers()) {
            nodeReports.copiesOf(shard).stream()
                    .filter(LedgerCopy::leader)
                    .findFirst()
                    .ifPresent(leader -> note("ledger " + shard.id(), shard.placement(), leader.members()));
        }
    }

    public Status addTo(Status status) {
        Status noted = status;
        for (Map.Entry<String, List<String>> node : groupsByNode.entrySet()) {
            noted = noted.withProblem(node.getKey() + " is left out of " + String.join(", ", node.getValue())
                    + " until it is back and has caught up; until then they need their other nodes");
        }
        return noted;
    }

    /** The voters are empty while they change. */
    private void note(String group, Placement placement, List<String> voters) {
        for (String node : placement.members()) {
            if (!voters.isEmpty()
                    && !voters.contains(node)
                    && placement.target().contains(node)) {
                groupsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(group);
            }
        }
    }
}
