package hushcount.server.control.orders;

import hushcount.formats.Minutes;
import hushcount.server.admin.Status;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.LedgerShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Halts the cluster for what a producer's receipt shows to be lost. The node that asks may have an old view, so all is checked again. */
public final class ReceiptHalts {
    private static final String ACTION = "showed a receipt for what the cluster has lost: ";

    private ReceiptHalts() {}

    public static Decision decide(ControllerState state, Protocol.UnhonouredReceipt receipt) {
        List<String> losses = receipt.run().equals(state.view().run()) ? lossesOf(state, receipt) : List.of();
        if (losses.isEmpty()) {
            return new Decision(state, null, "");
        }
        long beyondOwn = Math.max(receipt.version(), state.version() + 1);
        return new Decision(
                Calendar.noticeRollback(state, receipt.minute(), beyondOwn).orElseThrow(),
                ACTION + String.join(", and ", losses),
                "");
    }

    /** Names the loss for as long as the halt lasts. */
    public static Status addTo(Status status, ControllerState state) {
        return state.audit().reversed().stream()
                .takeWhile(entry ->
                        state.progress().rolledBack() && !entry.action().startsWith("abandon-day"))
                .filter(entry -> entry.action().startsWith(ACTION))
                .findFirst()
                .map(entry -> status.withProblem("the producer " + entry.operator() + " " + entry.action()))
                .orElse(status);
    }

    private static List<String> lossesOf(ControllerState state, Protocol.UnhonouredReceipt receipt) {
        List<String> losses = new ArrayList<>();
        if (receipt.minute() > state.progress().accountedMinute()) {
            losses.add("the releases up to " + Minutes.format(receipt.minute()));
        }
        if (state.progress().rolledBack()) {
            return losses;
        }
        // A write-off since the receipt has given up what the survivor lacked.
        List<String> ledgers = state.topology().ledgers().stream()
                .filter(shard -> isLost(shard, receipt.lostLedgers()))
                .map(shard -> Integer.toString(shard.id()))
                .toList();
        if (!ledgers.isEmpty()) {
            losses.add("the newest entries of ledger " + String.join(", ", ledgers) + ", with any events in them");
        }
        if (receipt.version() > state.version()) {
            losses.add("the controller's newest decisions");
        }
        return losses;
    }

    private static boolean isLost(LedgerShard shard, Map<Integer, Long> lostLedgers) {
        return Long.valueOf(shard.lastRescue()).equals(lostLedgers.get(shard.id()));
    }
}
