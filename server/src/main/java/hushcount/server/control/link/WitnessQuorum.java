package hushcount.server.control.link;

import hushcount.formats.Json;
import hushcount.server.control.witness.Generations;
import hushcount.server.control.witness.Witness;
import hushcount.server.control.witness.Witness.Adopt;
import hushcount.server.control.witness.Witness.Answer;
import hushcount.server.control.witness.Witness.Request;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the controller's nodes write a minute to their {@link Witness} files, and gives their answer as one. A majority records
 * each release, so a majority that vouches knows the newest.
 */
public final class WitnessQuorum {
    public static final Duration TIMEOUT = Duration.ofSeconds(3);

    /**
     * The answer of a majority at least.
     *
     * @param minute the newest that any of them has seen
     * @param vouched whether there can be no later one
     * @param doubted those that answered and cannot vouch
     */
    public record Verdict(int minute, boolean vouched, List<String> doubted) {}

    private final Peers peers;
    private Generations generations = Generations.NONE;

    public WitnessQuorum(Peers peers) {
        this.peers = peers;
    }

    /** Fails unless a majority has recorded the minute. */
    public synchronized CompletableFuture<Verdict> ask(List<String> nodes, int minute, Adopt adopt) {
        return ask(nodes, new Request(minute, adopt, generations));
    }

    /**
     * Lets this node's witness vouch if the members can say what it may have forgotten. They first record that it has a new
     * generation, so that no earlier folder of this node can vouch beside them again.
     */
    public void adoptOwn(Witness own, List<String> members) throws InterruptedException {
        CompletableFuture<Verdict> look = ask(members, 0, Adopt.NONE);
        // One that the leader has adopted meanwhile may be needed, and a new generation would retire it.
        if (!isVouched(look) || own.vouches()) {
            return;
        }
        Generations next = nextGeneration();
        CompletableFuture<Verdict> announced = ask(members, new Request(0, Adopt.NONE, next));
        if (isVouched(announced)) {
            own.adopt(announced.join().minute(), next);
        }
    }

    private static boolean isVouched(CompletableFuture<Verdict> verdict) throws InterruptedException {
        return LeaderCaller.succeeds(verdict) && verdict.join().vouched();
    }

    private synchronized Generations nextGeneration() {
        generations = generations.next(peers.self());
        return generations;
    }

    private CompletableFuture<Verdict> ask(List<String> nodes, Request request) {
        Round round = new Round(nodes);
        for (String node : nodes) {
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.WITNESS, Json.write(request), TIMEOUT)
                    .thenApply(answer -> Json.read(answer, Answer.class))
                    .whenComplete((answer, _) -> hear(round, node, answer));
        }
        return round.verdict;
    }

    private synchronized void hear(Round round, String node, @Nullable Answer answer) {
        if (answer == null) {
            round.silent.add(node);
        } else {
            round.answers.put(node, answer);
            generations = generations.merge(answer.generations());
        }
        round.decide(generations);
    }

    private static final class Round {
        final CompletableFuture<Verdict> verdict = new CompletableFuture<>();
        final Map<String, Answer> answers = new HashMap<>();
        final List<String> silent = new ArrayList<>();
        private final List<String> nodes;

        Round(List<String> nodes) {
            this.nodes = nodes;
        }

        void decide(Generations newest) {
            int majority = nodes.size() / 2 + 1;
            if (nodes.size() - silent.size() < majority) {
                verdict.completeExceptionally(new IOException("the witnesses of " + silent + " do not answer"));
                return;
            }
            List<String> doubted =
                    nodes.stream().filter(node -> isDoubted(node, newest)).toList();
            boolean vouched = answers.size() - doubted.size() >= majority;
            boolean settled =
                    doubted.size() > nodes.size() - majority || answers.size() + silent.size() == nodes.size();
            if (answers.size() >= majority && (vouched || settled)) {
                verdict.complete(new Verdict(
                        answers.values().stream().mapToInt(Answer::minute).max().orElseThrow(), vouched, doubted));
            }
        }

        private boolean isDoubted(String node, Generations newest) {
            Answer answer = answers.get(node);
            return answer != null && (!answer.vouches() || answer.generations().of(node) < newest.of(node));
        }
    }
}
