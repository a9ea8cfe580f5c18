package hushcount.server.ingest;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.HeapShares;
import hushcount.wire.Envelope;
import hushcount.wire.Envelope.Letter;
import hushcount.wire.Envelope.Reply;
import hushcount.wire.Payload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The second hop of producers' letters. All that a door has for one node travels in one message a round, and a node that
 * does not answer gets no more than a few. So a node's messages do not grow with the producers, nor with its own trouble.
 *
 * <p>Rounds go by the wall clock alone. If letters set them off, one listener's event could decide the minute of others'.
 */
final class Forwarder {
    /** It divides the gap between busy producers' departures. */
    private static final long ROUND_MILLIS = 80;

    /** From those departures to a round. It covers the usual differences between producers' clocks and ways. */
    private static final long GATHERING_MILLIS = 50;

    private static final int MOST_UNANSWERED = 4;
    private static final int FULL_MESSAGE_BYTES = 2 << 20;
    private static final int LONGEST_TIMEOUT_MILLIS = 10_000;

    /** Charged for each letter on top of its bytes, which bounds their number too. */
    private static final int LETTER_BYTES = 500;

    private record Waiting(Letter letter, long deadlineNanos, CompletableFuture<byte[]> answer) {}

    private static final class Line {
        final Queue<Waiting> waiting = new ArrayDeque<>();
        /** The letters of each message that is under way. */
        final List<List<Waiting>> unanswered = new ArrayList<>();
    }

    private final Environment env;
    private final Peers peers;
    private final RpcHandler ledger;
    private final CellContact contact;
    private final AtomicLong heldBytes = new AtomicLong();
    private final Map<String, Line> lines = new LinkedHashMap<>();
    private boolean roundIsSet;

    Forwarder(Environment env, Peers peers, RpcHandler ledger, Supplier<List<String>> cell) {
        contact = new CellContact(peers, cell);
        this.env = env;
        this.peers = peers;
        this.ledger = ledger;
        peers.register(PeerMethod.FORWARDED_INGEST, this::receive);
    }

    static Reply reply(int letter, byte[] answer, Throwable failure) {
        return failure == null
                ? new Reply(letter, true, answer)
                : new Reply(letter, false, RpcException.describe(failure).getBytes(StandardCharsets.UTF_8));
    }

    /** The answers of the letters' nodes. Refuses them all, before any work, if it holds too much already or could pass none on. */
    List<CompletableFuture<byte[]>> forward(List<Letter> letters) throws IOException {
        if (contact.isCutOff()) {
            throw cutOff();
        }
        if (heldBytes.get() > new HeapShares(env.maxHeapBytes()).forwardedRequests()) {
            throw new IOException(peers.self() + " has too many events to pass on");
        }
        List<CompletableFuture<byte[]>> answers = new ArrayList<>();
        for (Letter letter : letters) {
            long bytes = (long) letter.request().size() + LETTER_BYTES;
            heldBytes.addAndGet(bytes);
            CompletableFuture<byte[]> answer = letter.node().equals(peers.self())
                    ? ledger.handle(letter.request().toByteArray())
                    : enqueue(letter);
            answers.add(answer.whenComplete((_, _) -> heldBytes.addAndGet(-bytes)));
        }
        setRound();
        return answers;
    }

    /** How long a letter that comes now waits here. */
    Duration untilRound() {
        return Duration.ofMillis(
                ROUND_MILLIS - Math.floorMod(env.currentTimeMillis() - GATHERING_MILLIS, ROUND_MILLIS));
    }

    boolean isCutOff() {
        return contact.isCutOff();
    }

    IOException cutOff() {
        return new IOException(peers.self() + " is cut off from its cell");
    }

    private synchronized CompletableFuture<byte[]> enqueue(Letter letter) {
        long timeoutNanos = Math.min(letter.timeoutMillis(), LONGEST_TIMEOUT_MILLIS) * 1_000_000L;
        Waiting waiting = new Waiting(letter, env.nanoTime() + timeoutNanos, new CompletableFuture<>());
        lines.computeIfAbsent(letter.node(), _ -> new Line()).waiting.add(waiting);
        return waiting.answer();
    }

    /** On the alarms' own thread, since a light one would wait behind all other work on a busy core. */
    private synchronized void setRound() {
        if (!roundIsSet && (!lines.isEmpty() || contact.isCutOff())) {
            roundIsSet = true;
            env.schedule(untilRound(), this::runRound);
        }
    }

    private void runRound() {
        List<Runnable> work = new ArrayList<>();
        long now = env.nanoTime();
        synchronized (this) {
            roundIsSet = false;
            if (contact.isCutOff()) {
                lines.values().forEach(line -> giveUp(line, work));
            }
            lines.forEach((node, line) -> plan(node, line, now, work));
            lines.values().removeIf(line -> line.waiting.isEmpty() && line.unanswered.isEmpty());
            if (!lines.isEmpty() || contact.isCutOff()) {
                work.addFirst(contact::awaitedAnotherRound);
            }
        }
        work.forEach(Runnable::run);
        setRound();
    }

    /** That ends the producers' wait for their replies, and they take another door. */
    private void giveUp(Line line, List<Runnable> work) {
        Stream.concat(line.waiting.stream(), line.unanswered.stream().flatMap(List::stream))
                .filter(letter -> !letter.answer().isDone())
                .forEach(letter -> work.add(() -> letter.answer().completeExceptionally(cutOff())));
        line.waiting.clear();
    }

    private void plan(String node, Line line, long now, List<Runnable> work) {
        List<Waiting> due = new ArrayList<>();
        int bytes = 0;
        for (Iterator<Waiting> queue = line.waiting.iterator(); queue.hasNext(); ) {
            Waiting next = queue.next();
            if (next.deadlineNanos() - now <= 0) {
                queue.remove();
                work.add(() -> next.answer().completeExceptionally(new IOException(node + " does not keep up")));
            } else if (line.unanswered.size() < MOST_UNANSWERED
                    && bytes < FULL_MESSAGE_BYTES
                    && due.size() < Envelope.MAX_LETTERS) {
                queue.remove();
                due.add(next);
                bytes += next.letter().request().size();
            }
        }
        if (!due.isEmpty()) {
            line.unanswered.add(due);
            work.add(() -> send(node, line, due, now));
        }
    }

    private void send(String node, Line line, List<Waiting> due, long now) {
        long timeoutNanos =
                due.stream().mapToLong(next -> next.deadlineNanos() - now).max().orElseThrow();
        Payload message = new Envelope(0, due.stream().map(Waiting::letter).toList()).encode();
        var _ = peers.call(
                        Peers.Lane.REQUESTS, node, PeerMethod.FORWARDED_INGEST, message, Duration.ofNanos(timeoutNanos))
                .thenAccept(answer -> Envelope.Answer.decode(answer)
                        .replies()
                        .forEach(reply -> settle(due.get(reply.letter()).answer(), reply)))
                .whenComplete((_, failure) -> {
                    synchronized (this) {
                        line.unanswered.remove(due);
                    }
                    if (failure == null) {
                        contact.heard();
                    } else {
                        due.forEach(next -> next.answer().completeExceptionally(failure));
                    }
                });
    }

    private static void settle(CompletableFuture<byte[]> answer, Reply reply) {
        if (reply.answered()) {
            answer.complete(reply.body());
        } else {
            answer.completeExceptionally(new IOException(new String(reply.body(), StandardCharsets.UTF_8)));
        }
    }

    /** Each letter fails alone, since they come from different producers. */
    private CompletableFuture<byte[]> receive(byte[] message) {
        List<Letter> letters = Envelope.decode(message).letters();
        List<CompletableFuture<Reply>> replies = IntStream.range(0, letters.size())
                .mapToObj(index -> ledger.handle(letters.get(index).request().toByteArray())
                        .handle((answer, failure) -> reply(index, answer, failure)))
                .toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new Envelope.Answer(
                                0, replies.stream().map(CompletableFuture::join).toList())
                        .encode());
    }
}
