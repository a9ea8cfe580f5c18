package hushcount.server.shuffle.feed;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.feed.HeldCredits.Held;
import hushcount.server.shuffle.feed.HeldCredits.News;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pushes the chunks of this node's outboxes to those who have given it credit. Deliveries that need the disk have a thread
 * of their own, so that a counter that is catching up delays no seal for the others.
 */
public final class FeedServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedServer.class);

    /** Nothing announces that a replica has loaded, or has lost its leader. */
    private static final int REVIEW_MILLIS = 1_000;

    /** One of this node's replicas. */
    public interface Source {
        Outbox outbox();

        Optional<String> leader();
    }

    private final Map<Integer, ? extends Source> sources;
    private final FeedThread thread;
    private final HeldCredits credits;
    private final ExecutorService disk;
    private final AtomicBoolean grown = new AtomicBoolean();
    private long reviewAt = Long.MIN_VALUE;

    /** Serves the replicas that the map holds, by shard, at any time. */
    public FeedServer(Environment env, Peers peers, Map<Integer, ? extends Source> sources) {
        this.sources = sources;
        thread = new FeedThread(env, "ledger-feed-server", this::step);
        credits = new HeldCredits(thread, env.memoryBytes());
        disk = env.pool("ledger-feed-disk", Urgency.RELEASE, 1);
        Sender.serve(this::grant, PeerMethod.ROWS, peers);
        peers.register(
                PeerMethod.LOCATE_CURSOR,
                request -> CompletableFuture.supplyAsync(() -> locate(Cursor.readFrom(new ByteReader(request))), disk));
        thread.start();
    }

    /** To be called when an outbox has grown. */
    public void wake() {
        grown.set(true);
        thread.wake();
    }

    @Override
    public void close() {
        thread.close();
        disk.shutdown();
    }

    CompletableFuture<Delivery> grant(Credit credit) {
        CompletableFuture<Delivery> delivery = new CompletableFuture<>();
        thread.execute(() -> review(credits.hold(credit, delivery)));
        return delivery;
    }

    private long step() {
        if (grown.getAndSet(false) || thread.now() >= reviewAt) {
            reviewAt = thread.now() + REVIEW_MILLIS;
            credits.all().forEach(this::review);
        }
        long dueAt = credits.spend(held -> {
            if (held.asks.stream().anyMatch(this::isOnDisk)) {
                disk.execute(() -> deliver(held));
            } else {
                deliver(held);
            }
        });
        return dueAt == FeedThread.NEVER ? dueAt : Math.min(dueAt, reviewAt);
    }

    private void review(Held held) {
        for (int index = 0; index < held.asks.size(); index++) {
            News news = newsFor(held.asks.get(index), held.streamBytes);
            if (news != null) {
                held.note(index, news);
            }
        }
    }

    private @Nullable News newsFor(Ask ask, int streamBytes) {
        Cursor from = ask.from();
        Source source = sources.get(from.shard());
        Cursor end = source == null ? null : source.outbox().end();
        if (source == null || end == null || end.mayLeadTo(from)) {
            return ask.patient() ? null : News.NO_ROWS;
        }
        if (end.equals(from)) {
            return ask.patient() || source.leader().isPresent() ? null : News.NO_ROWS;
        }
        return isOnDisk(ask) ? News.BACKLOG : newsOfChunks(ask, source.outbox(), end, streamBytes);
    }

    private static News newsOfChunks(Ask ask, Outbox outbox, Cursor end, int streamBytes) {
        try {
            long bytes = outbox.bytesAfter(ask.from(), ask.counterShards().length);
            if (bytes < 0) {
                return News.NO_ROWS;
            }
            if (bytes >= streamBytes) {
                return News.BACKLOG;
            }
            if (end.sealedMinute() > ask.from().sealedMinute()) {
                return News.SEAL;
            }
            return bytes < Delivery.FEW_BYTES ? News.FEW_ROWS : News.ROWS;
        } catch (IOException e) {
            // The read will meet it too, and tell.
            return News.NO_ROWS;
        }
    }

    private boolean isOnDisk(Ask ask) {
        Source source = sources.get(ask.from().shard());
        return source != null && source.outbox().isOnDisk(ask.from());
    }

    private void deliver(Held held) {
        held.deliver(index -> reply(held.asks.get(index), held.streamBytes));
    }

    private @Nullable Reply reply(Ask ask, int streamBytes) {
        Reply cannotHelp = ask.patient() ? null : Reply.NoRows.REFUSED;
        Source source = sources.get(ask.from().shard());
        if (source == null) {
            return cannotHelp;
        }
        try {
            Outbox.Reading reading = source.outbox()
                    .read(ask.from(), ask.counterShards(), Math.min(streamBytes, enoughFor(ask, source.outbox())));
            return switch (reading.relation()) {
                case BEHIND ->
                    new Rows(reading.next(), reading.child(), source.leader().orElse(""), reading.shares());
                case AT_END, AHEAD -> cannotHelp;
                case TRIMMED -> Reply.NoRows.TRIMMED;
                case DIVERGED -> Reply.NoRows.DIVERGED;
            };
        } catch (IOException e) {
            LOG.warn("Cannot read the outbox of ledger {}: {}", ask.from().shard(), e.toString());
            return Reply.NoRows.REFUSED;
        }
    }

    /**
     * A patient ask has gone to all copies, and only the first answer is used. After a cut that is so for every ledger at once, so these
     * answers are short, and the rest of the backlog is asked of one copy.
     */
    private static int enoughFor(Ask ask, Outbox outbox) throws IOException {
        double part = ask.patient() ? outbox.partAfter(ask.from(), ask.counterShards().length) : 1;
        return (int) (part * Delivery.STREAM_BYTES);
    }

    private byte[] locate(Cursor cursor) {
        Source source = sources.get(cursor.shard());
        try {
            Outbox.Relation relation =
                    source == null ? Outbox.Relation.AHEAD : source.outbox().relationOf(cursor);
            return new ByteWriter().writeString(relation.name()).toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
