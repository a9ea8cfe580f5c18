package hushcount.server.counter.copy;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.server.counter.file.Commit;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Publication;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Tells where the history began that a closed day was counted in. Every archive of the day records it, and only one that reaches
 * the given publication answers.
 */
public final class DayOrigins {
    /** Every day has this counter shard. */
    public static final int SHARD = 0;

    private static final Duration FOR_HEADERS = Duration.ofSeconds(10);

    private record Question(int shard, Publication closing) {}

    private DayOrigins() {}

    public static CompletableFuture<Integer> ask(
            Peers peers, String holder, int shard, Publication closing, Duration timeout) {
        byte[] question = Json.write(new Question(shard, closing));
        return peers.call(Peers.Lane.READS, holder, PeerMethod.DAY_ORIGIN, question, timeout)
                .thenApply(answer -> Json.read(answer, Integer.class));
    }

    /** Whether two of those holders have an archive that reaches a publication. It never fails. */
    public static CompletableFuture<Boolean> areEnoughReaching(
            Peers peers, List<String> holders, int shard, Publication closing) {
        AtomicInteger awaited = new AtomicInteger(Backups.enoughOf(holders));
        CompletableFuture<Boolean> found = new CompletableFuture<>();
        CompletableFuture<?>[] asked = holders.stream()
                .map(holder -> ask(peers, holder, shard, closing, FOR_HEADERS).thenRun(() -> {
                    if (awaited.decrementAndGet() == 0) {
                        found.complete(true);
                    }
                }))
                .toArray(CompletableFuture[]::new);
        var _ = CompletableFuture.allOf(asked).whenComplete((_, _) -> found.complete(false));
        return found;
    }

    public static void serve(Peers peers, IntFunction<Optional<ShardStore>> stores, Executor threads) {
        peers.register(
                PeerMethod.DAY_ORIGIN,
                request -> CompletableFuture.supplyAsync(
                        () -> Json.write(originOf(Json.read(request, Question.class), stores)), threads));
    }

    private static int originOf(Question question, IntFunction<Optional<ShardStore>> stores) {
        ShardStore store = stores.apply(question.shard()).orElseThrow();
        Publication closing = question.closing();
        try {
            Commit last = store.archive(Minutes.day(closing.minute())).commit();
            if (Match.of(last, closing.minute(), closing.digests().get(store.shard())) != Match.SAME) {
                throw new IOException("this node's archive is not the published one");
            }
            return last.identity().origin();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
