package hushcount.server.ingest;

import hushcount.env.Environment;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import hushcount.wire.Envelope;
import hushcount.wire.Envelope.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** This node as a door of its cell: it takes {@link Envelope}s, and gathers the replies to their letters. */
final class CellDoor {
    /** About the longest that a leader takes if all is well. The others' replies still come before their producers' next round. */
    private static final Duration FOR_VERDICTS = Duration.ofMillis(200);

    /** With a ticket, the sender waits this long for any news, so that a stuck shard keeps nobody busy asking. */
    private static final Duration FOR_NEWS = Duration.ofSeconds(5);

    /** A sender asks again at once, so a ticket that is this old was given up. */
    private static final Duration TICKET_LIFE = Duration.ofSeconds(10);

    private record Ticket(String sender, long number) {}

    private record Pending(Delivery delivery, Environment.Alarm expiry) {}

    /** The replies to one envelope. */
    private static final class Delivery {
        final CompletableFuture<Void> whole;
        private final List<CompletableFuture<Reply>> untold;

        Delivery(List<CompletableFuture<Reply>> replies) {
            untold = new ArrayList<>(replies);
            whole = CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
        }

        CompletableFuture<Object> news() {
            return CompletableFuture.anyOf(untold.toArray(CompletableFuture<?>[]::new));
        }

        List<Reply> takeReplies() {
            List<Reply> done = new ArrayList<>();
            untold.removeIf(reply -> reply.isDone() && done.add(reply.join()));
            return done;
        }
    }

    private final Environment env;
    private final Forwarder forwarder;
    private final Map<Ticket, Pending> pending = new ConcurrentHashMap<>();

    CellDoor(Environment env, Peers peers, RpcHandler ledger, Supplier<List<String>> cell) {
        this.env = env;
        forwarder = new Forwarder(env, peers, ledger, cell);
    }

    /**
     * @param sender only the same one can use a ticket
     * @param told is given the nodes' answers as they are handed over
     */
    CompletableFuture<byte[]> handle(String sender, byte[] request, Consumer<List<byte[]>> told) {
        Envelope envelope = Envelope.decode(request);
        Delivery delivery;
        try {
            delivery = envelope.ticket() == 0 ? open(envelope) : resume(new Ticket(sender, envelope.ticket()));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        CompletableFuture<?> news = envelope.ticket() == 0
                ? CompletableFuture.completedFuture(true)
                : env.within(FOR_NEWS, delivery.news(), true);
        Duration patience = envelope.ticket() == 0 ? forwarder.untilRound().plus(FOR_VERDICTS) : FOR_VERDICTS;
        return news.thenCompose(_ -> env.within(patience, delivery.whole.copy(), null))
                .thenApply(_ -> {
                    // Failed replies would have the sender blame the letters' nodes, and try this door again.
                    if (forwarder.isCutOff()) {
                        throw new CompletionException(forwarder.cutOff());
                    }
                    List<Reply> replies = delivery.takeReplies();
                    told.accept(replies.stream()
                            .filter(Reply::answered)
                            .map(Reply::body)
                            .toList());
                    return new Envelope.Answer(delivery.untold.isEmpty() ? 0 : keep(sender, delivery), replies)
                            .encode();
                });
    }

    private Delivery open(Envelope envelope) throws IOException {
        List<CompletableFuture<byte[]>> answers = forwarder.forward(envelope.letters());
        return new Delivery(IntStream.range(0, answers.size())
                .mapToObj(index ->
                        answers.get(index).handle((answer, failure) -> Forwarder.reply(index, answer, failure)))
                .toList());
    }

    private Delivery resume(Ticket ticket) throws IOException {
        Pending kept = pending.remove(ticket);
        if (kept == null) {
            throw new IOException("the ticket has expired");
        }
        kept.expiry().cancel();
        return kept.delivery();
    }

    /** The number is random, so that one from before a restart cannot fetch another envelope's verdicts. */
    private long keep(String sender, Delivery delivery) {
        Ticket ticket = new Ticket(sender, env.random().nextLong() | 1);
        pending.put(ticket, new Pending(delivery, env.schedule(TICKET_LIFE, () -> pending.remove(ticket))));
        return ticket.number();
    }
}
