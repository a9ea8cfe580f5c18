package hushcount.server.control.link;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Json;
import hushcount.server.control.state.ViewPatch;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps this node's view up to date, through a head of its cell if it has one. */
final class ViewFollower implements AutoCloseable {
    /** So that one head's pause costs a linearizable read no more than this. */
    private static final Duration HEDGE = Duration.ofMillis(100);

    /** What a head may take beyond the leader's own wait, while it looks for the leader. */
    private static final Duration HEAD_PATIENCE = Duration.ofSeconds(4);

    private static final Duration RENEWAL = ClusterView.LEASE.dividedBy(3);

    private final Environment env;
    private final RosterKeeper rosters;
    private final HeadCaller heads;
    private final LeaderCaller leader;
    private final FreshViews fromController;
    private final SharedRounds<View> fromHeads;
    private final Worker worker;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile @Nullable View view;
    private volatile long confirmedAtNanos;

    /** @param leaderLost is run while the controller has no leader */
    ViewFollower(
            Environment env,
            Peers peers,
            RosterKeeper rosters,
            HeadCaller heads,
            LeaderCaller leader,
            Runnable leaderLost) {
        this.env = env;
        confirmedAtNanos = env.nanoTime();
        this.rosters = rosters;
        this.heads = heads;
        this.leader = leader;
        fromController = new FreshViews(peers, () -> view, () -> fetchFresh(leader::freshView));
        fromHeads = new SharedRounds<>(() -> fetchFresh(known -> heads.call(
                PeerMethod.CELL_FRESH_VIEW, Json.write(known), HEAD_PATIENCE, known == 0 ? HEAD_PATIENCE : HEDGE)));
        worker = new Worker(env, "view-watcher", Urgency.RELEASE, () -> watch(leaderLost));
    }

    void start() {
        worker.start();
    }

    @Nullable
    View current() {
        return view;
    }

    /** See {@link ClusterView#age}. */
    Duration age() {
        return Duration.ofNanos(env.nanoTime() - confirmedAtNanos);
    }

    void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** A linearizable read. */
    CompletableFuture<View> read() {
        return heads.inUse() && !heads.isHead() ? fromHeads.read() : readFromController();
    }

    CompletableFuture<View> readFromController() {
        return fromController.read();
    }

    @Override
    public void close() {
        worker.close();
    }

    private Duration watch(Runnable leaderLost) throws InterruptedException {
        // The first view must be fresh: a node deletes the copies that its view does not give it.
        if (view == null ? confirm() : LeaderCaller.succeeds(fetch(this::awaitPatch))) {
            // A watch does not do, since a deposed leader answers it too.
            if (age().compareTo(RENEWAL) > 0) {
                confirm();
            }
            return Duration.ZERO;
        }
        leaderLost.run();
        return leader.pause();
    }

    private boolean confirm() throws InterruptedException {
        long askedAtNanos = env.nanoTime();
        boolean fresh = LeaderCaller.succeeds(heads.inUse() ? fromHeads.read() : fetch(leader::freshView));
        if (fresh) {
            confirmedAtNanos = askedAtNanos;
        }
        return fresh;
    }

    private CompletableFuture<byte[]> awaitPatch(long known) {
        Duration timeout = rosters.heartbeat().plus(HEAD_PATIENCE);
        return heads.inUse()
                ? heads.call(PeerMethod.CELL_WATCH_VIEW, Json.write(known), timeout, timeout)
                : leader.watchView(known);
    }

    private CompletableFuture<View> fetchFresh(LongFunction<CompletableFuture<byte[]>> patchFrom) {
        return fetch(patchFrom).thenApply(_ -> Objects.requireNonNull(view));
    }

    private CompletableFuture<Void> fetch(LongFunction<CompletableFuture<byte[]>> patchFrom) {
        View base = view;
        return patchFrom.apply(base == null ? 0 : base.version()).thenAccept(answer -> {
            if (answer.length > 0) {
                adopt(ViewPatch.unpack(answer).applyTo(base));
            }
        });
    }

    private void adopt(View newer) {
        rosters.adoptFromController(newer.topology().roster());
        synchronized (this) {
            if (view != null && view.version() >= newer.version()) {
                return;
            }
            view = newer;
        }
        listeners.forEach(Runnable::run);
    }
}
