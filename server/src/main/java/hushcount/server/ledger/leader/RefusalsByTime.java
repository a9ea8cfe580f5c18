package hushcount.server.ledger.leader;

import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** {@code early} and {@code late} are final, so they become {@code retry} while the clocks give no trustworthy time. */
public final class RefusalsByTime {
    private RefusalsByTime() {}

    /** The clocks are asked only if there is such a refusal. */
    static CompletableFuture<List<Verdicts>> takenBackIf(
            Supplier<CompletableFuture<Boolean>> timeInDoubt, List<Verdicts> batches) {
        if (batches.stream().noneMatch(RefusalsByTime::hasOne)) {
            return CompletableFuture.completedFuture(batches);
        }
        return timeInDoubt.get().thenApply(inDoubt -> {
            if (inDoubt) {
                batches.forEach(RefusalsByTime::takeBack);
            }
            return batches;
        });
    }

    private static boolean hasOne(Verdicts verdicts) {
        for (int index = 0; index < verdicts.size(); index++) {
            if (isOne(verdicts.verdict(index))) {
                return true;
            }
        }
        return false;
    }

    public static void takeBack(Verdicts verdicts) {
        for (int index = 0; index < verdicts.size(); index++) {
            if (isOne(verdicts.verdict(index))) {
                verdicts.set(index, Verdict.RETRY);
            }
        }
    }

    private static boolean isOne(Verdict verdict) {
        return verdict == Verdict.EARLY || verdict == Verdict.LATE;
    }
}
