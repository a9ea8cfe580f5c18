package hushcount.server.shuffle.feed;

import hushcount.env.Environment;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.shuffle.feed.HeldCredits.Held;
import hushcount.server.shuffle.feed.HeldCredits.News;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.store.HeapShares;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The middle of two hops. It gets the rows of a whole cell from some sources, once, and pushes each node its part. It
 * chooses no source and keeps nothing that cannot be had again, so any node of the cell can stand in for it.
 */
final class Relay implements Sender, AutoCloseable {
    private static final int SWEEP_MILLIS = 2_000;

    private final FeedThread thread;
    private final HeldCredits credits;
    private final Links links;
    private final RelayCache cache;
    private final Map<Wanted, Fetch> fetches = new LinkedHashMap<>();
    private final Map<Held, @Nullable Reply[]> replies = new HashMap<>();
    private long rescue;
    private long sweepAt = Long.MIN_VALUE;
    private boolean linksChanged;

    private record Wanted(String source, Cursor from, boolean patient) {}

    private record Waiter(Held held, int index) {}

    /** One stream from a source, for all who wait at its cursor. */
    private record Fetch(Link link, Link.Stream stream, Deque<Waiter> waiters) {
        /** Each new credit brings a new waiter, so the oldest have usually left. */
        void add(Waiter waiter) {
            while (!waiters.isEmpty() && waiters.getFirst().held().isSpent()) {
                waiters.removeFirst();
            }
            waiters.add(waiter);
        }
    }

    Relay(Environment env, Peers peers, Sender ownOutboxes) {
        thread = new FeedThread(env, "ledger-relay", this::step);
        credits = new HeldCredits(thread, env.memoryBytes());
        HeapShares heap = new HeapShares(env.maxHeapBytes());
        cache = new RelayCache(heap.cachedRows());
        Link.Owner owner = new Link.Owner(
                peers.self() + " relay",
                thread,
                () -> rescue,
                () -> Credit.streamBytesWithin(heap.relayedRows(), fetches.size()),
                () -> linksChanged = true);
        links = new Links(owner, peers, PeerMethod.ROWS, ownOutboxes);
        Sender.serve(this, PeerMethod.RELAYED_ROWS, peers);
        thread.start();
    }

    @Override
    public CompletableFuture<Delivery> grant(Credit credit) {
        CompletableFuture<Delivery> delivery = new CompletableFuture<>();
        thread.execute(() -> hold(credit, delivery));
        return delivery;
    }

    @Override
    public void close() {
        thread.close();
    }

    private void hold(Credit credit, CompletableFuture<Delivery> delivery) {
        if (credit.rescue() > rescue) {
            // A rescued ledger may go on from an earlier place, so what came after that must reach nobody.
            rescue = credit.rescue();
            cache.clear();
            List.copyOf(fetches.keySet()).forEach(wanted -> finish(wanted, Reply.NoRows.REFUSED));
        }
        Held held = credits.hold(credit, delivery);
        replies.put(held, new Reply[held.asks.size()]);
        for (int index = 0; index < held.asks.size(); index++) {
            Ask ask = held.asks.get(index);
            cache.noteDemand(ask.counterShards());
            Rows cached = cache.find(ask.source(), ask.from(), ask.counterShards());
            if (cached != null) {
                tell(new Waiter(held, index), cached);
            } else if (ask.patient() || links.to(ask.source()).isUp()) {
                fetchFor(ask).add(new Waiter(held, index));
            } else {
                tell(new Waiter(held, index), Reply.NoRows.REFUSED);
            }
        }
    }

    private Fetch fetchFor(Ask ask) {
        Wanted wanted = new Wanted(ask.source(), ask.from(), ask.patient());
        Fetch open = fetches.get(wanted);
        int[] fetched = open == null ? new int[0] : open.stream().ask.counterShards();
        if (open != null && RelayCache.covers(fetched, ask.counterShards())) {
            return open;
        }
        int[] shards = cache.worthFetching(ask, fetched);
        Link.Stream stream = new Link.Stream(
                new Ask(ask.source(), ask.from(), shards, ask.patient()), reply -> finish(wanted, reply));
        Fetch fetch = new Fetch(links.to(ask.source()), stream, open == null ? new ArrayDeque<>() : open.waiters());
        if (open != null) {
            open.link().remove(open.stream());
        }
        fetch.link().add(stream);
        fetches.put(wanted, fetch);
        return fetch;
    }

    private void finish(Wanted wanted, Reply reply) {
        Fetch fetch = Objects.requireNonNull(fetches.remove(wanted));
        fetch.link().remove(fetch.stream());
        Ask fetched = fetch.stream().ask;
        if (reply instanceof Rows rows) {
            cache.add(fetched, rows, thread.now());
        }
        for (Waiter waiter : fetch.waiters()) {
            if (!waiter.held().isSpent()) {
                int[] shards = waiter.held().asks.get(waiter.index()).counterShards();
                tell(waiter, reply instanceof Rows rows ? rows.narrow(fetched.counterShards(), shards) : reply);
            }
        }
    }

    private void tell(Waiter waiter, Reply reply) {
        Cursor from = waiter.held().asks.get(waiter.index()).from();
        News news = reply instanceof Rows rows ? (rows.seals(from) ? News.SEAL : News.ROWS) : News.NO_ROWS;
        Objects.requireNonNull(replies.get(waiter.held()))[waiter.index()] = reply;
        waiter.held().note(waiter.index(), news);
    }

    private long step() {
        long now = thread.now();
        if (now >= sweepAt) {
            sweepAt = now + SWEEP_MILLIS;
            sweep(now);
        }
        long linksAt = links.step();
        if (linksChanged) {
            linksChanged = false;
            fetches.entrySet().stream()
                    .filter(fetch -> !fetch.getKey().patient()
                            && !fetch.getValue().link().isUp())
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(wanted -> finish(wanted, Reply.NoRows.REFUSED));
        }
        long creditsAt = credits.spend(this::deliver);
        boolean idle = fetches.isEmpty() && replies.isEmpty() && cache.isEmpty();
        return Math.min(Math.min(linksAt, creditsAt), idle ? FeedThread.NEVER : sweepAt);
    }

    private void deliver(Held held) {
        @Nullable Reply[] told = Objects.requireNonNull(replies.remove(held));
        held.deliver(index -> told[index] instanceof Rows rows
                ? cache.extend(held.asks.get(index), rows, held.streamBytes)
                : told[index]);
    }

    /** A fetch outlives its waiters a little, since they come back with their next credits. */
    private void sweep(long now) {
        if (cache.expire(now)) {
            links.forgetUnreachable();
        }
        replies.keySet().removeIf(Held::isSpent);
        fetches.values().removeIf(fetch -> {
            boolean unwanted = fetch.waiters().isEmpty();
            fetch.waiters().removeIf(waiter -> waiter.held().isSpent());
            if (unwanted) {
                fetch.link().remove(fetch.stream());
            }
            return unwanted;
        });
    }
}
