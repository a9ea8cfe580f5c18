package hushcount.server.controller;

import hushcount.server.cluster.View;
import hushcount.server.config.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where the leader posts views for the nodes. A view is posted only once witnesses hold its published minute. */
final class ViewBoard {
    private static final int KEPT_VIEWS = 64;

    /** The newest view, with its patches as they are asked for: most nodes ask for the same one. */
    private record Post(View view, Map<Long, byte[]> patches, CompletableFuture<Void> superseded) {}

    private final NavigableMap<Long, View> recent = new TreeMap<>();
    private final CompletableFuture<Void> firstPost = new CompletableFuture<>();
    private @Nullable Post newest;

    void post(View view) {
        CompletableFuture<Void> waiting;
        synchronized (this) {
            if (newest != null && newest.view().version() >= view.version()) {
                return;
            }
            waiting = newest == null ? firstPost : newest.superseded();
            newest = new Post(view, new HashMap<>(), new CompletableFuture<>());
            recent.put(view.version(), view);
            if (recent.size() > KEPT_VIEWS) {
                recent.pollFirstEntry();
            }
        }
        waiting.complete(null);
    }

    /** Completes once a view of this version or a later one is posted. */
    CompletableFuture<Void> reach(long version) {
        CompletableFuture<Void> next;
        synchronized (this) {
            if (newest != null && newest.view().version() >= version) {
                return CompletableFuture.completedFuture(null);
            }
            next = newest == null ? firstPost : newest.superseded();
        }
        return next.thenCompose(_ -> reach(version));
    }

    /** A patch from the asker's view to the newest, or nothing if there is no newer one. */
    synchronized byte[] patchFrom(long version) {
        if (newest == null || newest.view().version() <= version) {
            return Protocol.NOTHING;
        }
        View base = recent.get(version);
        View view = newest.view();
        return newest.patches()
                .computeIfAbsent(base == null ? 0 : version, _ -> Json.write(ViewPatch.between(base, view)));
    }
}
