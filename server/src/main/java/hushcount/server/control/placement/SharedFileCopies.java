package hushcount.server.control.placement;

import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import hushcount.server.view.StoredCatalogue;
import java.util.List;
import java.util.Optional;

/** Which nodes have the catalogue and the known keys, by their reports. */
public record SharedFileCopies(ControllerState state, NodeReports nodeReports) {
    public boolean lacksSome(String node) {
        return !state.view().sharedFiles().stream().allMatch(file -> has(node, file));
    }

    /** The members of the controller that could lead it, and plan a day with the stored catalogue. */
    public List<String> plannersWithCatalogue() {
        StoredCatalogue stored = state.schedule().catalogue();
        return roster().controller().members().stream()
                .filter(member -> nodeReports
                        .report(member)
                        .filter(report -> report.controller().ready())
                        .isPresent())
                .filter(member -> stored == null || has(member, stored.file()))
                .toList();
    }

    /** Says what the next plan will lack, while there is time to mend it. */
    public Optional<String> warning() {
        return Optional.ofNullable(state.schedule().catalogue())
                .filter(_ -> plannersWithCatalogue().isEmpty())
                .filter(_ -> roster().controller().members().stream().noneMatch(nodeReports::isAwaited))
                .map(
                        _ ->
                                "no node of the controller has the catalogue, so the next day to be planned may get no rollups from it and no watch list; bring back a node that has it, free room on the disks, or store it again");
    }

    /** A draining node stays until most of the controller has each file, if it has a copy, or may have the only one. */
    boolean isStillNeeded(String node) {
        return !state.isGivenUp(node)
                && state.view().sharedFiles().stream()
                        .anyMatch(file -> nodeReports.up(node) ? has(node, file) && !isSafe(file) : !isAnywhere(file));
    }

    /** A node without the plans' files cannot lead, so a ledger's move must leave it two that have them, or as many as before. */
    List<LedgerShard> withoutHastyMoves(List<LedgerShard> planned) {
        return planned.stream()
                .map(shard -> isHasty(shard)
                        ? shard.with(Placement.on(shard.placement().members()))
                        : shard)
                .toList();
    }

    private boolean isHasty(LedgerShard shard) {
        Placement move = shard.placement();
        return !move.arriving().isEmpty()
                && couldLead(move.target()) < Math.min(2, couldLead(move.members()))
                // The group may have committed one that is under way.
                && state.topology().ledgers().stream()
                        .noneMatch(old -> old.id() == shard.id()
                                && old.placement().arriving().containsAll(move.arriving()));
    }

    private long couldLead(List<String> nodes) {
        return nodes.stream()
                .filter(node -> state.view().filesOfPlans().allMatch(file -> has(node, file)))
                .count();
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
