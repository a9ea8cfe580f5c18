package hushcount.server.control;

import hushcount.env.Clock;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.placement.Placements;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.witness.FoundingPermit;
import hushcount.server.identity.Genesis;
import hushcount.server.view.Progress;
import hushcount.server.view.Progress.Hold;
import java.security.PublicKey;
import java.time.Instant;
import java.util.function.Predicate;

/**
 * Creates the cluster. Without a {@link FoundingPermit} it may be the second one of these folders, so it passes two stages:
 *
 * <ol>
 *   <li>{@link Hold#UNCLAIMED} ends with a restore by the holder of a token, or with the word of the authority's owner that there is nothing to restore.
 *   <li>{@link Hold#UNBEGUN} then ends with {@code begin} or {@code abandon-day}.
 * </ol>
 */
public record Founding(Genesis genesis, FoundingPermit permit, PublicKey authority, Clock machine, int processors) {
    /** @param nowMillis the time that most of the nodes' clocks have reached, or that of the test clock */
    ControllerState create(long nowMillis) {
        // This node stands for all. A cluster on the test clock is the same on any machine, so that trials repeat.
        int leads = genesis.onTestClock()
                ? 1
                : Placements.firstLeads(genesis.nodes().size(), processors);
        ControllerState created = Calendar.create(genesis, nowMillis, leads);
        Instant realNow = Instant.ofEpochMilli(genesis.onTestClock() ? machine.currentTimeMillis() : nowMillis);
        return permit.isValidAt(realNow) ? created : inDoubt(created);
    }

    public static ControllerState inDoubt(ControllerState created) {
        return created.with(created.progress().with(Hold.UNCLAIMED).with(Hold.UNBEGUN));
    }

    /** Throws {@link Refusal} unless the request may be decided. */
    void admit(AdminRequest request, Progress progress, Predicate<String> provesClaim) {
        if (!progress.holds(Hold.UNCLAIMED)
                || request instanceof AdminRequest.SetClock
                || request instanceof AdminRequest.ShowTrouble) {
            return;
        }
        if (!(request instanceof AdminRequest.Claim(String proof))) {
            throw new Refusal(409, Progress.UNCLAIMED_REASON + " `hushcount status` says what to do.");
        }
        if (!provesClaim.test(proof)) {
            throw new Refusal(
                    403, "That key is not this cluster's admin/ca.key, or its proof answers an earlier challenge.");
        }
    }
}
