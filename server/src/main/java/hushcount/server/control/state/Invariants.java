package hushcount.server.control.state;

import hushcount.server.view.Day;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * What every change of the controller's state must preserve. The leader checks a change before it logs it, and a change that fails
 * is never made. Replicas do not check what they apply, since a logged entry that failed would stop all of them for good.
 */
public final class Invariants {
    private Invariants() {}

    /** Throws {@link IllegalStateException} if the change breaks an invariant, which only a bug or faulty memory can cause. */
    public static void check(ControllerState before, ControllerState after) {
        checkReleases(before.progress(), after.progress(), before.schedule());
        require(after.revoked().size() >= before.revoked().size(), "no revocation is forgotten");
        if (after.schedule().version() != before.schedule().version()) {
            after.schedule().days().stream()
                    .filter(day -> !day.closed())
                    .forEach(open -> before.schedule().day(open.number()).ifPresent(was -> checkOpenDay(was, open)));
        }
        if (after.topology().version() != before.topology().version()) {
            checkLedgers(after.topology().ledgers());
        }
    }

    private static void checkReleases(Progress before, Progress after, Schedule days) {
        require(after.accountedMinute() >= before.accountedMinute(), "no published minute is forgotten");
        Publication was = before.published();
        Publication now = after.published();
        if (now != null && (was == null || now.minute() > was.minute())) {
            require(
                    now.equals(before.agreed()) || days.cutOffEnds().contains(now),
                    "only what was agreed is published");
            require(!before.halted(), "a halted cluster publishes nothing");
        } else if (now != null && was != null && now.minute() == was.minute()) {
            require(now.equals(was), "a published minute keeps its digests");
        }
    }

    private static void checkOpenDay(Day before, Day after) {
        require(!before.closed(), "a closed day stays closed");
        require(Objects.equals(before.plan().secret(), after.plan().secret()), "an open day keeps its secret");
    }

    private static void checkLedgers(List<LedgerShard> ledgers) {
        String oneOwner = "each listener belongs to exactly one ledger";
        Set<Integer> ids = new HashSet<>();
        long nextHash = 0;
        for (LedgerShard ledger : ledgers) {
            // Hashes are unsigned, so the one after the last is 0 again.
            require(ledger.range().first() == nextHash && (nextHash != 0 || ids.isEmpty()), oneOwner);
            require(ids.add(ledger.id()), "no two ledgers share an id");
            nextHash = ledger.range().last() + 1;
        }
        require(nextHash == 0 && !ids.isEmpty(), oneOwner);
    }

    private static void require(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("the controller refuses a change that breaks an invariant: " + invariant);
        }
    }
}
