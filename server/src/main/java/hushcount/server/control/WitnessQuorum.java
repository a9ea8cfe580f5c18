package hushcount.server.control;

import hushcount.formats.Json;
import hushcount.server.control.Witness.Answer;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Placement;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Has the controller's nodes write a minute to their {@link Witness} files, and gives their answer as one. */
final class WitnessQuorum {
    private WitnessQuorum() {}

    /**
     * The newest minute that was seen, and whether a majority vouches that there is no later one. While the members change,
     * that takes a majority of the old and of the new. Fails as long as a silent node could still make one.
     */
    static CompletableFuture<Answer> ask(Peers peers, Placement controller, Witness.Request request, Duration timeout) {
        Map<String, CompletableFuture<Answer>> calls = new ConcurrentHashMap<>();
        Function<String, CompletableFuture<Answer>> answers = node -> calls.computeIfAbsent(
                node,
                _ -> peers.call(Peers.Lane.CONTROL, node, PeerMethod.WITNESS, Json.write(request), timeout)
                        .thenApply(answer -> Json.read(answer, Answer.class)));
        return majority(controller.members(), answers)
                .thenCombine(
                        majority(controller.target(), answers),
                        (old, next) ->
                                new Answer(Math.max(old.minute(), next.minute()), old.vouches() && next.vouches()));
    }

    private static CompletableFuture<Answer> majority(
            List<String> nodes, Function<String, CompletableFuture<Answer>> answers) {
        int majority = nodes.size() / 2 + 1;
        return alike(nodes, answers, majority, true)
                .exceptionallyCompose(_ -> alike(nodes, answers, nodes.size() - majority + 1, false));
    }

    private static CompletableFuture<Answer> alike(
            List<String> nodes, Function<String, CompletableFuture<Answer>> answers, int needed, boolean vouching) {
        return Quorum.of(
                        nodes,
                        needed,
                        node -> answers.apply(node)
                                .thenCompose(answer -> answer.vouches() == vouching
                                        ? CompletableFuture.completedFuture(answer.minute())
                                        : CompletableFuture.failedFuture(
                                                new IOException("too few witnesses answer, apart from copies"))))
                .thenApply(minutes -> new Answer(Collections.max(minutes), vouching));
    }
}
