package hushcount.server.shuffle.feed;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of all streams from one sender. While any is wanted it keeps one credit open. A sender that fails or
 * stays silent too long is <em>down</em>: it gets credits that it must spend at once, ever more rarely, until it does.
 *
 * <p>A new credit names all streams again, although the one that it ends may have been spent already. A sender with a queue would read
 * and send the same rows many times, and so get ever slower. So after a late answer it is <em>slow</em>: it gets one credit at a time,
 * to be spent at once, until an answer is prompt.
 */
final class Link {
    /** A first credit waits for a TLS handshake, and a starting node makes many. */
    static final int CONNECTING_MILLIS = 10_000;

    /** A little more than lies between two chunks, so a sender with rows never sends anything else. */
    private static final int SHORTEST_QUIET_MILLIS = 2_500;

    /** The same for a sender with few rows. Its loss is noticed later, and leaves little to make up. */
    private static final int LONGEST_QUIET_MILLIS = HeldCredits.FEW_ROWS_MILLIS + SHORTEST_QUIET_MILLIS;

    private static final int GRACE_MILLIS = 1_000;
    private static final int SHORTEST_RETRY_MILLIS = 100;
    private static final int LONGEST_RETRY_MILLIS = 2_000;
    /** Streams come in bursts, which should share a credit. */
    private static final int GATHERING_MILLIS = 2;
    /** Streams that got rows come back once those have gathered and are counted. The others wait so long for them. */
    private static final int COUNTING_MILLIS = 500;

    /** One ask on one link. It gets one reply at most. */
    static final class Stream {
        final Ask ask;
        private final Consumer<Reply> receiver;

        Stream(Ask ask, Consumer<Reply> receiver) {
            this.ask = ask;
            this.receiver = receiver;
        }
    }

    /** @param onUpOrDown must only note that, and leave the links alone */
    record Owner(String name, FeedThread thread, LongSupplier rescue, IntSupplier streamBytes, Runnable onUpOrDown) {}

    private record Open(List<Stream> streams, int streamBytes, long dueAt) {}

    final String node;
    private final Owner owner;
    private final Sender sender;
    private final Set<Stream> streams = new LinkedHashSet<>();
    private @Nullable Open open;
    private boolean up = true;
    private boolean slow;
    private int graceMillis = CONNECTING_MILLIS;
    private int quietMillis = SHORTEST_QUIET_MILLIS;
    private int retryMillis = SHORTEST_RETRY_MILLIS;
    private long creditAt = FeedThread.NEVER;
    private long downAt = FeedThread.NEVER;
    private long progressAt = Long.MIN_VALUE;

    Link(String node, Owner owner, Sender sender) {
        this.node = node;
        this.owner = owner;
        this.sender = sender;
    }

    boolean isUp() {
        return up;
    }

    boolean isUnused() {
        return streams.isEmpty();
    }

    /** When it last brought a seal, or all the rows that a stream may bring at once. */
    long progressAt() {
        return progressAt;
    }

    void add(Stream stream) {
        streams.add(stream);
        probe();
    }

    /** Grants a new credit, which has the sender answer the open one at once. */
    void probe() {
        if (up) {
            creditAt = Math.min(creditAt, owner.thread().now() + GATHERING_MILLIS);
        }
    }

    /** The sender hears of it with the next credit. */
    void remove(Stream stream) {
        streams.remove(stream);
    }

    /** For when this node may have been the silent one. */
    void forgive(long now) {
        downAt = Math.max(downAt, now + GRACE_MILLIS);
    }

    long dueAt() {
        return mayGrant() ? Math.min(creditAt, downAt) : downAt;
    }

    private boolean mayGrant() {
        return !slow || open == null;
    }

    void step(long now) {
        if (now >= downAt) {
            fail(now);
        }
        if (now >= creditAt && mayGrant()) {
            creditAt = FeedThread.NEVER;
            if (!up || !streams.isEmpty()) {
                grant(now);
            }
        }
    }

    private void grant(long now) {
        int quiet = up && !slow ? quietMillis : 0;
        Open granted = new Open(List.copyOf(streams), owner.streamBytes().getAsInt(), now + quiet);
        if (up) {
            // An open credit ends with this one, so its answer is due at once.
            downAt = Math.min(downAt, (open == null ? granted.dueAt() : now) + graceMillis);
        }
        open = granted;
        List<Ask> asks = granted.streams().stream().map(stream -> stream.ask).toList();
        var _ = sender.grant(new Credit(owner.name(), quiet, owner.rescue().getAsLong(), granted.streamBytes(), asks))
                .whenCompleteAsync((delivery, _) -> receive(granted, delivery), owner.thread());
    }

    @SuppressWarnings("ReferenceEquality") // Two credits may be alike.
    private void receive(Open granted, @Nullable Delivery delivery) {
        long now = owner.thread().now();
        boolean newest = granted == open;
        open = newest ? null : open;
        if (delivery == null) {
            if (newest) {
                fail(now + retryMillis);
                retryMillis = Math.min(2 * retryMillis, LONGEST_RETRY_MILLIS);
            }
            return;
        }
        graceMillis = GRACE_MILLIS;
        retryMillis = SHORTEST_RETRY_MILLIS;
        downAt = open == null ? FeedThread.NEVER : Math.max(now, open.dueAt()) + GRACE_MILLIS;
        if (newest) {
            quietMillis = delivery.rowBytes() < Delivery.FEW_BYTES && up
                    ? Math.min(2 * quietMillis, LONGEST_QUIET_MILLIS)
                    : SHORTEST_QUIET_MILLIS;
        }
        boolean wasDown = !up;
        slow = wasDown || (slow && !newest);
        up = true;
        boolean comeBack = handOut(granted, delivery, now);
        if (open == null) {
            creditAt = Math.min(creditAt, now + (comeBack ? COUNTING_MILLIS : GATHERING_MILLIS));
        }
        if (wasDown) {
            owner.onUpOrDown().run();
        }
    }

    /** Returns whether some streams will soon ask for more. */
    private boolean handOut(Open granted, Delivery delivery, long now) {
        boolean comeBack = false;
        for (Delivery.Item item : delivery.items()) {
            Stream stream = granted.streams().get(item.ask());
            if (streams.remove(stream)) {
                if (item.reply() instanceof Rows rows) {
                    boolean seals = rows.seals(stream.ask.from());
                    progressAt = seals || rows.bytes() >= granted.streamBytes() ? now : progressAt;
                    comeBack |= !seals;
                }
                stream.receiver.accept(item.reply());
            }
        }
        return comeBack;
    }

    private void fail(long retryAt) {
        downAt = FeedThread.NEVER;
        creditAt = retryAt;
        if (up) {
            up = false;
            owner.onUpOrDown().run();
        }
    }
}
