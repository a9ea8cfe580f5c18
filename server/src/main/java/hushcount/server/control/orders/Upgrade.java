package hushcount.server.control.orders;

import hushcount.server.admin.NodeRelease;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.UpgradeStatus;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.Level;
import hushcount.server.view.Roster;
import hushcount.wire.Program;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finalizes an upgrade: orders the new {@link Level}, and makes it current once no folder admits the old release. */
public record Upgrade(ControllerState state, NodeReports nodeReports) {
    /** Throws {@link Refusal}. */
    Decision order() {
        Level level = roster().level();
        List<String> silent = nodesWhere(node -> !nodeReports.up(node));
        if (!silent.isEmpty()) {
            throw new Refusal(
                    409,
                    "These nodes do not report, so their release is unknown: " + String.join(", ", silent)
                            + ". Start them, or drain them.");
        }
        int newest = roster().nodes().stream()
                .flatMap(node -> releaseOf(node.id()).stream())
                .mapToInt(NodeRelease::newestLevel)
                .max()
                .orElse(level.current());
        List<String> behind = nodesWhere(node -> releaseOf(node)
                .filter(release -> release.newestLevel() < newest)
                .isPresent());
        if (!behind.isEmpty()) {
            throw new Refusal(
                    409,
                    "These nodes run a release without level " + newest + ": " + String.join(", ", behind)
                            + ". Upgrade them first.");
        }
        if (newest <= level.ordered()) {
            return new Decision(state, null, describe());
        }
        ControllerState next = state.withNext(roster().with(new Level(level.current(), newest)));
        return new Decision(next, "finalize-upgrade to level " + newest, new Upgrade(next, nodeReports).describe());
    }

    /** A node that is gone is not waited for: the others have marked their folders, and so refuse it if it returns with the old release. */
    public Optional<ControllerState> finish() {
        Level level = roster().level();
        // This release marks a folder with its oldest level as it starts, so that level needs no order.
        int ordered = Math.max(level.ordered(), Program.LEVELS.oldest());
        boolean due = ordered > level.current()
                && roster().nodes().stream()
                        .allMatch(node -> releaseOf(node.id())
                                .map(release -> release.folderLevel() >= ordered)
                                .orElseGet(() -> nodeReports.gone(node.id())));
        // At the new level, the view may show more of the settings.
        return due
                ? Optional.of(state.withNext(roster().with(Level.at(ordered))).with(state.policy()))
                : Optional.empty();
    }

    UpgradeStatus describe() {
        Map<String, @Nullable NodeRelease> nodes = new TreeMap<>();
        roster().nodes()
                .forEach(node -> nodes.put(node.id(), releaseOf(node.id()).orElse(null)));
        return new UpgradeStatus(roster().level().current(), roster().level().ordered(), nodes);
    }

    private List<String> nodesWhere(Predicate<String> test) {
        return roster().nodes().stream().map(NodeAddress::id).filter(test).toList();
    }

    private Optional<NodeRelease> releaseOf(String node) {
        return nodeReports.report(node).map(NodeReport::release);
    }

    private Roster roster() {
        return state.topology().roster();
    }
}
