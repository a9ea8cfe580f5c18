package hushcount.server.shuffle.feed;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.view.Worker;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the counters' polls until they are worth answering, and answers them from this node's outboxes. Polls that need
 * the disk have a thread of their own, so that a counter that is catching up delays no seal for the others.
 */
public final class FeedServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedServer.class);

    private static final int MOST_POLLS = 20_000;
    private static final int ASK_BYTES = 2 << 20;
    private static final int ANSWER_BYTES = 8 << 20;
    /** A reader with this many chunks to fetch is not kept waiting, or they would leave the outbox's memory. */
    private static final int BACKLOG_CHUNKS = 5;
    /** A node's shards seal within a few milliseconds of each other, and one answer should carry them all. */
    private static final long SEAL_GATHERING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** The more there are to answer, the more a second answer to each would cost. */
    private static final long GATHERING_NANOS_PER_POLL = TimeUnit.MICROSECONDS.toNanos(500);

    /** One of this node's replicas. */
    public interface Source {
        Outbox outbox();

        Optional<String> leader();
    }

    private final Environment env;
    private final Map<Integer, ? extends Source> sources;
    private final BlockingQueue<Held> arrivals = new LinkedBlockingQueue<>(MOST_POLLS);
    private final Queue<Held> held = new PriorityQueue<>((one, other) -> Long.signum(one.dueNanos - other.dueNanos));
    private final ByteWriter buffer = new ByteWriter();
    private final Worker worker;
    private final BlockingQueue<Held> forDisk = new LinkedBlockingQueue<>(MOST_POLLS);
    private final Worker diskWorker;
    private final AtomicBoolean grown = new AtomicBoolean();

    /** Serves the replicas that the map holds, by shard, at the time of each poll. */
    public FeedServer(Environment env, Peers peers, Map<Integer, ? extends Source> sources) {
        this.env = env;
        worker = new Worker(env, "ledger-feed-server", Urgency.RELEASE, this::step);
        diskWorker = new Worker(env, "ledger-feed-disk", Urgency.RELEASE, this::answerFromDisk);
        this.sources = sources;
        peers.register(PeerMethod.POLL_ROWS, this::receive);
        worker.start();
        diskWorker.start();
    }

    /** To be called when an outbox has grown. */
    public void wake() {
        grown.set(true);
        worker.wake();
    }

    @Override
    public void close() {
        worker.close();
        diskWorker.close();
    }

    private CompletableFuture<byte[]> receive(byte[] request) {
        Held poll = new Held(Poll.decode(request));
        arrivals.add(poll);
        worker.wake();
        return poll.answer;
    }

    private Duration step() {
        List<Held> toReview = new ArrayList<>();
        if (grown.getAndSet(false)) {
            toReview.addAll(held);
            held.clear();
        }
        arrivals.drainTo(toReview, MOST_POLLS - held.size() - toReview.size());
        long gatheringNanos = SEAL_GATHERING_NANOS + (held.size() + toReview.size()) * GATHERING_NANOS_PER_POLL;
        long now = env.nanoTime();
        for (Held poll : toReview) {
            poll.review(now, gatheringNanos);
            held.add(poll);
        }
        while (!held.isEmpty() && held.element().dueNanos - now <= 0) {
            Held poll = held.remove();
            if (poll.asks.stream().noneMatch(this::isOnDisk)) {
                answer(poll, buffer);
            } else if (forDisk.offer(poll)) {
                diskWorker.wake();
            } else {
                poll.answer.completeExceptionally(new IllegalStateException("too many polls wait for its disk"));
            }
        }
        return held.isEmpty() ? Duration.ofSeconds(1) : Duration.ofNanos(held.element().dueNanos - env.nanoTime());
    }

    private Duration answerFromDisk() {
        for (Held poll = forDisk.poll(); poll != null; poll = forDisk.poll()) {
            answer(poll, new ByteWriter());
        }
        return Duration.ofMinutes(1);
    }

    private boolean isOnDisk(Poll.Ask ask) {
        Source source = sources.get(ask.from().shard());
        return source != null && source.outbox().isOnDisk(ask.from());
    }

    private void answer(Held poll, ByteWriter answer) {
        answer.clear();
        answer.writeByte(Poll.VERSION);
        try {
            poll.asks.forEach(ask -> reply(ask, answer));
            poll.answer.complete(answer.toByteArray());
        } catch (RuntimeException e) {
            poll.answer.completeExceptionally(e);
        }
    }

    private void reply(Poll.Ask ask, ByteWriter answer) {
        Source source = sources.get(ask.from().shard());
        int start = answer.size();
        if (source == null || source.outbox().end() == null) {
            Reply.writeNothing(ask, answer);
            return;
        }
        if (start >= ANSWER_BYTES) {
            Reply.writeNoRoom(ask, source.leader().orElse(""), answer);
            return;
        }
        try {
            Reply.write(ask, source, ASK_BYTES, answer);
        } catch (IOException e) {
            LOG.warn("Cannot read the outbox of ledger {}: {}", ask.from().shard(), e.toString());
            answer.truncate(start);
            Reply.writeNothing(ask, answer);
        }
    }

    private final class Held {
        final List<Poll.Ask> asks;
        final CompletableFuture<byte[]> answer = new CompletableFuture<>();
        private long dueNanos;

        Held(Poll poll) {
            asks = poll.asks();
            dueNanos = env.nanoTime() + TimeUnit.MILLISECONDS.toNanos(poll.waitMillis());
        }

        /** Brings the answer forward, if the outboxes have something that should not wait. */
        void review(long now, long gatheringNanos) {
            int sealed = 0;
            for (Poll.Ask ask : asks) {
                Source source = sources.get(ask.from().shard());
                Cursor end = source == null ? null : source.outbox().end();
                if (end == null || end.seq() - ask.from().seq() >= BACKLOG_CHUNKS) {
                    dueNanos = now;
                    return;
                }
                sealed += end.sealedMinute() > ask.from().sealedMinute() ? 1 : 0;
            }
            if (sealed > 0) {
                dueNanos = now + Math.min(dueNanos - now, sealed == asks.size() ? 0 : gatheringNanos);
            }
        }
    }
}
