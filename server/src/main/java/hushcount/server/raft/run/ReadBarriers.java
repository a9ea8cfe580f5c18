package hushcount.server.raft.run;

import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.Membership;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Confirms leadership for reads, with one round of questions at a time for all who wait. Ratis's read index is not used:
 * it skips the round when nothing was committed since the last one, so a deposed leader would answer.
 */
final class ReadBarriers {
    private final RatisRun run;
    private final GroupLink link;
    private final Executor pool;
    private @Nullable CompletableFuture<Boolean> nextRound;
    private boolean asking;

    ReadBarriers(RatisRun run, GroupLink link, Executor pool) {
        this.run = run;
        this.link = link;
        this.pool = pool;
    }

    CompletableFuture<Void> await() {
        return joinNextRound().thenAccept(confirmed -> {
            if (!confirmed) {
                throw new NotLeaderException(link.groupId(), Optional.empty());
            }
        });
    }

    private synchronized CompletableFuture<Boolean> joinNextRound() {
        if (nextRound == null) {
            nextRound = new CompletableFuture<>();
        }
        if (!asking) {
            asking = true;
            pool.execute(this::askWhileWanted);
        }
        return nextRound;
    }

    private synchronized @Nullable CompletableFuture<Boolean> takeRound() {
        var round = nextRound;
        nextRound = null;
        asking = round != null;
        return round;
    }

    private void askWhileWanted() {
        for (CompletableFuture<Boolean> round; (round = takeRound()) != null; ) {
            long term = run.term();
            boolean ready = run.isLeader();
            long commit = run.commitIndex();
            if (ready && run.term() == term && majorityIsStillIn(term)) {
                var _ = run.driver().whenApplied(commit).thenAccept(round::complete);
            } else {
                round.complete(false);
            }
        }
    }

    private boolean majorityIsStillIn(long term) {
        Membership members = run.members();
        Set<String> agreeing = ConcurrentHashMap.newKeySet();
        var verdict = new CompletableFuture<Boolean>();
        Consumer<String> agrees = node -> {
            agreeing.add(node);
            if (members.hasMajorityIn(agreeing)) {
                verdict.complete(true);
            }
        };
        agrees.accept(link.self());
        var calls = members.all().stream()
                .filter(node -> !node.equals(link.self()))
                .map(node -> link.standing(node, 0, run.answerTime())
                        .thenAccept(answer -> answer.filter(
                                        standing -> standing.gate() != GateState.NO_FLOOR && standing.term() <= term)
                                .ifPresent(_ -> agrees.accept(node))))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> verdict.complete(false));
        return verdict.join();
    }
}
