package hushcount.server.shuffle.feed;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A sender's credits, one for each link, and when to spend them: as soon as all of a link's streams have news, or a
 * while after the first has. Ledgers cut their chunks at the same moments, so a round usually takes one delivery.
 */
final class HeldCredits {
    /** Few rows wait for fixed points of the minute that lie so far apart, so that a relay gets them all together. */
    static final int FEW_ROWS_MILLIS = 10_000;

    /** Other rows wait for a part of what is left of the minute, so that few are left for its end. */
    private static final int ROWS_WAIT_DIVISOR = 4;

    private static final int LONGEST_ROWS_WAIT_MILLIS = 1_000;
    /** A node's ledgers seal within a few milliseconds of each other, and those of many nodes further apart. */
    private static final int SEAL_WAIT_MILLIS = 20;

    private static final int SEAL_WAIT_MILLIS_PER_STREAM = 2;

    /**
     * When counters catch up, every link has full deliveries on their way, and a node has dozens of links. At 8 MiB each
     * they filled the heaps of small nodes.
     */
    private static final int MEMORY_PER_DELIVERED_BYTE = 2048;

    private static final int LARGEST_DELIVERY_BYTES = 8 << 20;

    /** What a stream has for its receiver. */
    enum News {
        FEW_ROWS,
        ROWS,
        SEAL,
        /** A reason to ask elsewhere. */
        NO_ROWS,
        /** More than a delivery takes, or than the outbox keeps in memory. */
        BACKLOG
    }

    private final FeedThread thread;
    private final Map<String, Held> byReceiver = new LinkedHashMap<>();

    /** No more streams are added to a delivery that has so many bytes. */
    private final int deliveryBytes;

    HeldCredits(FeedThread thread, long memoryBytes) {
        this.thread = thread;
        deliveryBytes =
                Math.clamp(memoryBytes / MEMORY_PER_DELIVERED_BYTE, Delivery.STREAM_BYTES, LARGEST_DELIVERY_BYTES);
    }

    Held hold(Credit credit, CompletableFuture<Delivery> delivery) {
        Held held = new Held(credit, delivery);
        Held ended = byReceiver.put(credit.receiver(), held);
        if (ended != null) {
            ended.delivery.complete(Delivery.EMPTY);
        }
        return held;
    }

    Collection<Held> all() {
        return byReceiver.values();
    }

    /** Hands over those that are due, and returns when the next is. */
    long spend(Consumer<Held> sender) {
        long now = thread.now();
        long next = FeedThread.NEVER;
        for (Iterator<Held> all = all().iterator(); all.hasNext(); ) {
            Held held = all.next();
            if (held.dueAt <= now) {
                all.remove();
                sender.accept(held);
            } else {
                next = Math.min(next, held.dueAt);
            }
        }
        return next;
    }

    final class Held {
        final List<Ask> asks;
        final int streamBytes;
        private final CompletableFuture<Delivery> delivery;
        private final @Nullable News[] news;
        private int silent;
        private long dueAt;

        private Held(Credit credit, CompletableFuture<Delivery> delivery) {
            this.delivery = delivery;
            asks = credit.asks();
            streamBytes = credit.streamBytes();
            news = new News[asks.size()];
            silent = asks.size();
            dueAt = thread.now() + credit.quietMillis();
        }

        void note(int ask, News latest) {
            silent += (isWorthSending(news[ask]) ? 1 : 0) - (isWorthSending(latest) ? 1 : 0);
            news[ask] = latest;
            dueAt = Math.min(dueAt, thread.now() + (silent == 0 ? 0 : waitMillis(latest)));
        }

        boolean isSpent() {
            return delivery.isDone();
        }

        /** Delivers the replies to the asks that have news, as many as fit. */
        void deliver(Replies replies) {
            try {
                List<Delivery.Item> items = new ArrayList<>();
                for (int ask = 0, bytes = 0; ask < asks.size() && bytes < deliveryBytes; ask++) {
                    Reply reply = news[ask] == null ? null : replies.to(ask);
                    if (reply != null) {
                        items.add(new Delivery.Item(ask, reply));
                        bytes += reply instanceof Rows rows ? rows.bytes() : 0;
                    }
                }
                delivery.complete(new Delivery(items));
            } catch (RuntimeException e) {
                delivery.completeExceptionally(e);
                throw e;
            }
        }

        private static boolean isWorthSending(@Nullable News news) {
            return news != null && news != News.FEW_ROWS;
        }

        private long waitMillis(News latest) {
            return switch (latest) {
                case FEW_ROWS -> (thread.untilMinuteEnds() + FEW_ROWS_MILLIS / 2) % FEW_ROWS_MILLIS;
                case ROWS -> Math.min(thread.untilMinuteEnds() / ROWS_WAIT_DIVISOR, LONGEST_ROWS_WAIT_MILLIS);
                case SEAL, NO_ROWS -> SEAL_WAIT_MILLIS + (long) SEAL_WAIT_MILLIS_PER_STREAM * asks.size();
                case BACKLOG -> 0;
            };
        }
    }

    interface Replies {
        /** Null if the news is gone. */
        @Nullable
        Reply to(int ask);
    }
}
