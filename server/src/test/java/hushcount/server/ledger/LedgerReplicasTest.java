package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.server.raft.RaftHost;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.wire.HashRange;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LedgerReplicasTest {
    private final Set<Long> stored = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> restoreOfFirst = new CompletableFuture<>();

    @Test
    void aRemovalThatWaitsForARestoreHoldsUpNoOther(@TempDir Path root) throws Exception {
        stored.addAll(Set.of(1L, 2L));
        var replicas = new LedgerReplicas(Environment.SYSTEM, null, "a", null, root, host(), new HashMap<>(), () -> {});
        try (BareLedgers views = new BareLedgers(root, List.of())) {
            views.place(new LedgerShard(2, HashRange.ALL, Placement.on(List.of("b")), 0, 0, null));

            replicas.follow(views.current());

            Eventually.await("the second to go", () -> !stored.contains(2L));
            assertThat(stored).containsExactly(1L);
        } finally {
            restoreOfFirst.complete(null);
        }
        Eventually.await("the first to go", stored::isEmpty);
    }

    /** It only lists and removes. */
    private RaftHost host() {
        return (RaftHost) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RaftHost.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("remove")) {
                        return Set.copyOf(stored);
                    }
                    if (arguments[0].equals(1L)) {
                        restoreOfFirst.join();
                    }
                    stored.remove(arguments[0]);
                    return null;
                });
    }
}
