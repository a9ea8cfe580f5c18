package hushcount.server.shuffle.feed;

import hushcount.server.shuffle.feed.DeltaFeed.DeadEnd;
import hushcount.server.shuffle.outbox.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One open {@link DeltaFeed#pull}, and which of the ledger's copies it asks.
 *
 * <ul>
 *   <li>At first it asks the best one, and after a refusal the next.
 *   <li>Once all have refused, or its seal is late, it is <em>patient</em>: it asks them all, once, and waits.
 *   <li>Once a copy says that nothing can follow, it asks the rest in turn, and gives up if they refuse.
 * </ul>
 */
final class Pull {
    final Cursor from;
    final int[] counterShards;
    final CompletableFuture<DeltaFeed.Outcome> outcome = new CompletableFuture<>();
    /** Where it is being asked, in the order in which that began. */
    final List<Way> ways = new ArrayList<>(1);

    private final List<String> refusing = new ArrayList<>(0);
    private boolean late;
    private @Nullable DeadEnd deadEnd;

    record Way(Link link, Link.Stream stream) {}

    Pull(Cursor from, int[] counterShards) {
        this.from = from;
        this.counterShards = counterShards;
    }

    boolean isPatient() {
        return late && deadEnd == null;
    }

    void fallLate() {
        late = true;
        forgetRefusals();
    }

    /** Returns whether there were any. */
    boolean forgetRefusals() {
        boolean any = deadEnd == null && !refusing.isEmpty();
        if (any) {
            refusing.clear();
        }
        return any;
    }

    void hear(String source, Reply.NoRows reply) {
        if (reply != Reply.NoRows.REFUSED) {
            forgetRefusals();
            deadEnd = reply == Reply.NoRows.TRIMMED ? DeadEnd.TRIMMED : DeadEnd.DIVERGED;
        }
        refusing.add(source);
    }

    /**
     * The copies to ask now. It ends the pull if none is left.
     *
     * @param copies the best first
     */
    List<String> choose(List<String> copies, Predicate<String> reachable) {
        if (!late || deadEnd != null) {
            for (String copy : copies) {
                if (!refusing.contains(copy) && reachable.test(copy)) {
                    return List.of(copy);
                }
            }
            if (deadEnd != null) {
                outcome.complete(deadEnd);
                return List.of();
            }
            fallLate();
        }
        return copies.stream().filter(copy -> !refusing.contains(copy)).toList();
    }
}
