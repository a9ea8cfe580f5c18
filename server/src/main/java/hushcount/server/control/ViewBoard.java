package hushcount.server.control;

import hushcount.server.control.orders.Protocol;
import hushcount.server.control.state.ViewPatch;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Where the leader posts views for the nodes. A view is posted only once witnesses hold its published minute. */
final class ViewBoard {
    private static final int KEPT_VIEWS = 64;

    /** The newest view, with its patches as they are asked for: most nodes ask for the same one. */
    private record Post(View view, Map<Long, Patch> patches) {}

    private record Waiter(long version, CompletableFuture<Void> posted) {}

    private final NavigableMap<Long, View> recent = new TreeMap<>();
    /** No view may come for a day, so one that times out must leave nothing behind. */
    private final Queue<Waiter> waiting = new ConcurrentLinkedQueue<>();

    private @Nullable Post newest;

    void post(View view) {
        synchronized (this) {
            if (newest != null && newest.view().version() >= view.version()) {
                return;
            }
            newest = new Post(view, new HashMap<>());
            recent.put(view.version(), view);
            if (recent.size() > KEPT_VIEWS) {
                recent.pollFirstEntry();
            }
        }
        waiting.stream()
                .filter(waiter -> waiter.version() <= view.version())
                .forEach(waiter -> waiter.posted().complete(null));
    }

    /** Completes once a view of this version or a later one is posted. The caller sets a time-out on it. */
    synchronized CompletableFuture<Void> reach(long version) {
        if (newest != null && newest.view().version() >= version) {
            return CompletableFuture.completedFuture(null);
        }
        Waiter waiter = new Waiter(version, new CompletableFuture<>());
        waiting.add(waiter);
        var _ = waiter.posted().whenComplete((_, _) -> waiting.remove(waiter));
        return waiter.posted();
    }

    /** Whether a node with this version gets a small patch, and not a whole view. */
    synchronized boolean remembers(long version) {
        return recent.containsKey(version);
    }

    /** A patch from the asker's view to the newest, or nothing if there is no newer one. */
    byte[] patchFrom(long version) {
        return find(version).map(Patch::packed).orElse(Protocol.NOTHING);
    }

    private synchronized Optional<Patch> find(long version) {
        if (newest == null || newest.view().version() <= version) {
            return Optional.empty();
        }
        View base = recent.get(version);
        View view = newest.view();
        return Optional.of(newest.patches().computeIfAbsent(base == null ? 0 : version, _ -> new Patch(base, view)));
    }

    /** It is packed under a lock of its own, since a whole view takes a while and publishing needs the board's. */
    private static final class Patch {
        private final @Nullable View base;
        private final View view;
        private byte @Nullable [] packed;

        Patch(@Nullable View base, View view) {
            this.base = base;
            this.view = view;
        }

        synchronized byte[] packed() {
            if (packed == null) {
                packed = ViewPatch.between(base, view).pack();
            }
            return packed;
        }
    }
}
