package hushcount.server.control.salt;

import hushcount.formats.Json;
import hushcount.server.control.salt.SaltKeeper.Answer;
import hushcount.server.control.salt.SaltKeeper.Request;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts one request to the {@link SaltKeeper} of each of the controller's nodes. */
final class KeeperRound {
    static final Duration TIMEOUT = Duration.ofSeconds(3);

    /**
     * What most of the nodes, at least, have said.
     *
     * @param granted whether most of the custody's keepers have accepted the claim
     * @param running the ids of those that answered, in order
     */
    record Outcome(boolean granted, List<Long> running) {}

    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final List<Answer> answers = new ArrayList<>();
    private final int nodes;
    private final List<Long> keepers;
    private final boolean hasClaim;
    private int pending;

    private KeeperRound(int nodes, List<Long> keepers, boolean hasClaim) {
        this.nodes = nodes;
        this.keepers = keepers;
        this.hasClaim = hasClaim;
        pending = nodes;
    }

    /** A claim's round ends as soon as its outcome is certain, and any other waits for every node. It fails if most are silent. */
    static CompletableFuture<Outcome> ask(Peers peers, List<String> nodes, List<Long> keepers, Request request) {
        KeeperRound round = new KeeperRound(nodes.size(), keepers, request.claim() != null);
        byte[] bytes = Json.write(request);
        for (String node : nodes) {
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.CLAIM_SALT, bytes, TIMEOUT)
                    .thenApply(answer -> Json.read(answer, Answer.class))
                    .whenComplete((answer, _) -> round.hear(answer));
        }
        return round.outcome;
    }

    private synchronized void hear(@Nullable Answer answer) {
        pending--;
        if (answer != null) {
            answers.add(answer);
        }
        long accepted = keepers.stream()
                .filter(keeper -> answers.contains(new Answer(keeper, true)))
                .count();
        boolean granted = 2 * accepted > keepers.size();
        boolean isSettled = pending == 0 || (hasClaim && 2 * (accepted + pending) <= keepers.size());
        if (granted || (isSettled && 2 * answers.size() > nodes)) {
            outcome.complete(new Outcome(
                    granted, answers.stream().map(Answer::keeper).sorted().toList()));
        } else if (pending == 0) {
            outcome.completeExceptionally(new IOException("most of the controller's nodes do not answer"));
        }
    }
}
