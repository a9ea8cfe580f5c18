package hushcount.server.control.orders;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether ledgers may be written off just now. Such an order waits for the leases of silent nodes, and is sent again meanwhile, so
 * it may well arrive as those nodes come back. It must then fail, since waiting a moment longer loses nothing.
 * Each check throws {@link Refusal}: 409 if the trouble is over, and 503 if time will tell.
 */
record WriteOff(ControllerState state, NodeReports nodeReports) {
    void requireNeedFor(AdminRequest.DeclareLost order, LedgerShard shard) {
        Placement placement = shard.placement();
        requireStillGone(order.gone().stream().filter(placement::heldBy));
        if (!shard.leftToSurvivor()) {
            requireTimeToElect(shard);
            List<String> sound = placement.members().stream()
                    .filter(node -> nodeReports.up(node)
                            && nodeReports
                                    .ledger(node, shard.id())
                                    .filter(copy -> copy.trouble() != null)
                                    .isEmpty())
                    .toList();
            if (2 * sound.size() > placement.members().size()) {
                throw new Refusal(
                        409,
                        "Ledger %d is not lost: %s run, and report no trouble with their copies. Check the links between them."
                                .formatted(shard.id(), String.join(", ", sound)));
            }
        }
        requireLeasesOut(shard);
    }

    /** No node's return can save a halted cluster's day, unless it also ends the halt. */
    void requireNeedFor(AdminRequest.AbandonDay order) {
        if (state.progress().halted()) {
            return;
        }
        if (order.halted()) {
            throw new Refusal(409, "The halt for which this order was given is over, so nothing is given up.");
        }
        requireStillGone(order.gone().stream());
        state.topology().ledgers().forEach(this::requireTimeToElect);
        requireTimeToRejoin(state.topology().counters().stream().flatMap(shard -> shard.holders().stream()));
    }

    /** A node that is cut off, and not dead, must have stopped acknowledging. One is enough, if it leads and can reach a follower. */
    void requireLeasesOut(LedgerShard shard) {
        if (shard.placement().holders().stream().anyMatch(nodeReports::mayOnlyPause)) {
            throw new Refusal(
                    503,
                    "The silent nodes of ledger " + shard.id()
                            + " may still be acknowledging events, for under a minute. Ask again.");
        }
    }

    private void requireStillGone(Stream<String> gone) {
        List<String> back = gone.filter(nodeReports::up).toList();
        if (!back.isEmpty()) {
            throw new Refusal(
                    409,
                    String.join(", ", back)
                            + " came back since this order was given, so nothing is given up. `hushcount status` says whether it is still needed.");
        }
    }

    private void requireTimeToElect(LedgerShard shard) {
        if (nodeReports.hasMajorityUp(shard) && nodeReports.mayBeStarting(shard)) {
            throw new Refusal(503, "Ledger " + shard.id() + " may yet elect a leader. Ask again.");
        }
        if (nodeReports.hasMajorityUp(shard)) {
            requireTimeToRejoin(shard.placement().holders().stream());
        }
    }

    private void requireTimeToRejoin(Stream<String> nodes) {
        nodes.filter(nodeReports::hasJustReturned).findFirst().ifPresent(node -> {
            throw new Refusal(503, node + " has only just reported again, and may yet end the trouble. Ask again.");
        });
    }
}
