package hushcount.client;

import hushcount.rpc.RpcException;
import hushcount.wire.Envelope;
import hushcount.wire.Envelope.Letter;
import hushcount.wire.MalformedException;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable.Node;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Sends the requests for one cell's nodes in {@link Envelope}s to one of them. Only the dispatcher's thread uses it. */
final class Door {
    /** However many of the cell's shards are being tried again. */
    private static final long ENVELOPE_GAP_MILLIS = 50;

    private static final int FULL_ENVELOPE_BYTES = 4 << 20;
    private static final long HOMECOMING_GAP_MILLIS = 20_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The door has failed, which says nothing of the node that a request was for. The request may have reached it. */
    static final class Lost extends RuntimeException {
        private static final long serialVersionUID = 1;

        Lost(String message) {
            super(message, null, false, false);
        }
    }

    private record Post(Letter letter, CompletableFuture<byte[]> reply) {}

    /** An envelope with replies to come. */
    private static final class Sent {
        final Node door;
        final List<Post> posts;
        final long sentMillis;
        /** A door answers an envelope promptly, but may keep a ticket waiting. */
        boolean answered;

        Sent(Node door, List<Post> posts, long now) {
            sentMillis = now;
            this.door = door;
            this.posts = posts;
        }
    }

    private final Transport transport;
    private final Executor inbox;
    private final LongSupplier clockMillis;
    private final DoorChoice choice;
    private final Queue<Post> unsent = new ArrayDeque<>();
    private final Set<Sent> open = new LinkedHashSet<>();
    private long nextEnvelopeMillis;
    private long heardMillis;
    private long homeMillis;

    Door(Transport transport, Executor inbox, LongSupplier clockMillis, Node home) {
        this.transport = transport;
        this.inbox = inbox;
        this.clockMillis = clockMillis;
        choice = new DoorChoice(home);
    }

    Node home() {
        return choice.home();
    }

    void serve(List<Node> cell) {
        choice.serve(cell);
    }

    CompletableFuture<byte[]> post(Node node, Payload request, Duration timeout) {
        Post post = new Post(new Letter(node.id(), (int) timeout.toMillis(), request), new CompletableFuture<>());
        unsent.add(post);
        return post.reply;
    }

    /** Sends what was posted, if it is time, and gives up on a door that is silent. */
    void flush(long now) {
        for (Sent sent : open) {
            if (!sent.answered && now - Math.max(sent.sentMillis, heardMillis) > choice.patienceMillis()) {
                lose(sent.door, "it is silent");
                break;
            }
        }
        if (unsent.isEmpty() || now < nextEnvelopeMillis) {
            return;
        }
        nextEnvelopeMillis = now + (ENVELOPE_GAP_MILLIS << Math.min(choice.strikes(), 4));
        tryHomeIfDue(now);
        List<Post> posts = new ArrayList<>();
        for (int bytes = 0; !unsent.isEmpty() && bytes < FULL_ENVELOPE_BYTES && posts.size() < Envelope.MAX_LETTERS; ) {
            bytes += unsent.element().letter.request().size();
            posts.add(unsent.remove());
        }
        Sent sent = new Sent(choice.current(), posts, now);
        open.add(sent);
        ask(sent, new Envelope(0, posts.stream().map(Post::letter).toList()));
    }

    /** For a cell that the route no longer has. What was sent still gets its replies. */
    void abandonLetters() {
        unsent.forEach(post -> post.reply.completeExceptionally(new Lost("the cells have changed")));
        unsent.clear();
    }

    private void ask(Sent sent, Envelope envelope) {
        var unused = transport
                .relay(sent.door, envelope.encode(), TIMEOUT)
                .thenApply(Envelope.Answer::decode)
                .thenAcceptAsync(answer -> take(sent, answer), inbox)
                .exceptionallyAsync(
                        failure -> {
                            if (open.contains(sent)) {
                                lose(sent.door, RpcException.describe(failure));
                            }
                            return null;
                        },
                        inbox);
    }

    private void take(Sent sent, Envelope.Answer answer) {
        if (!open.contains(sent)) {
            return;
        }
        heardMillis = clockMillis.getAsLong();
        if (!sent.answered) {
            sent.answered = true;
            choice.noteAnswer(heardMillis - sent.sentMillis);
        }
        for (Envelope.Reply reply : answer.replies()) {
            if (reply.letter() >= sent.posts.size()) {
                throw new MalformedException("the answer does not match the envelope");
            }
            Post post = sent.posts.get(reply.letter());
            if (sent.door.equals(choice.current())) {
                choice.noteReply(post.letter.node(), reply.answered(), heardMillis);
            }
            if (reply.answered()) {
                post.reply.complete(reply.body());
            } else {
                post.reply.completeExceptionally(
                        new RpcException(RpcException.Kind.REMOTE, new String(reply.body(), StandardCharsets.UTF_8)));
            }
        }
        if (answer.ticket() == 0) {
            end(sent, "it left out a reply");
        } else {
            ask(sent, new Envelope(answer.ticket(), List.of()));
        }
    }

    private void lose(Node door, String problem) {
        if (door.equals(choice.current())) {
            choice.strike();
        }
        open.stream().filter(sent -> sent.door.equals(door)).toList().forEach(sent -> end(sent, problem));
    }

    private void end(Sent sent, String problem) {
        open.remove(sent);
        for (Post post : sent.posts) {
            if (!post.reply.isDone()) {
                post.reply.completeExceptionally(new Lost("its door " + sent.door.id() + " failed: " + problem));
            }
        }
    }

    /** Or the nodes that stood in during a fault would keep the extra work. An empty envelope risks no events. */
    private void tryHomeIfDue(long now) {
        if (choice.current().equals(home()) || choice.strikes() > 0) {
            homeMillis = now;
        } else if (now - homeMillis >= HOMECOMING_GAP_MILLIS) {
            homeMillis = now;
            var unused = transport
                    .relay(home(), new Envelope(0, List.of()).encode(), TIMEOUT)
                    .thenRunAsync(choice::goHome, inbox);
        }
    }
}
