package hushcount.server.control.placement;

import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Roster;
import java.util.List;

/** Which nodes have the catalogue and the known keys, by their reports. */
public record SharedFileCopies(ControllerState state, NodeReports nodeReports) {
    public boolean lacksSome(String node) {
        return !state.view().sharedFiles().stream().allMatch(file -> has(node, file));
    }

    /** A draining node stays until most of the controller has each file, if it has a copy, or may have the only one. */
    boolean isStillNeeded(String node) {
        return !state.isGivenUp(node)
                && state.view().sharedFiles().stream()
                        .anyMatch(file -> nodeReports.up(node) ? has(node, file) && !isSafe(file) : !isAnywhere(file));
    }

    private boolean isSafe(String file) {
        List<String> members = roster().controller().members();
        return 2 * members.stream().filter(member -> has(member, file)).count() > members.size();
    }

    private boolean isAnywhere(String file) {
        return roster().nodes().stream().map(NodeAddress::id).anyMatch(node -> has(node, file));
    }

    private boolean has(String node, String file) {
        return nodeReports
                .report(node)
                .filter(report -> report.sharedFiles().contains(file))
                .isPresent();
    }

    private Roster roster() {
        return state.topology().roster();
    }
}
