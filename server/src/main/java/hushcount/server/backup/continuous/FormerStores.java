package hushcount.server.backup.continuous;

import hushcount.env.Environment;
import hushcount.server.settings.StoreAddress;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves the controller's file in each store that the cluster has moved away from. A cluster that is put back to before the move knows
 * only that store, and learns from the file where to go on. Every node remembers those stores, since the lead may change meanwhile.
 */
final class FormerStores implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FormerStores.class);
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(5);

    /** Such a store may be gone for good. */
    private static final Duration LONGEST_TRYING = Duration.ofDays(1);

    interface Farewell {
        /** Returns false if it is not for this node to write just now. */
        boolean leaveIn(StoreAddress store) throws IOException;
    }

    private final Environment env;
    private final Farewell farewell;
    private final Map<StoreAddress, Long> leftNanos = new ConcurrentHashMap<>();
    private @Nullable StoreAddress present;
    private @Nullable Worker worker;

    FormerStores(Environment env, Farewell farewell) {
        this.env = env;
        this.farewell = farewell;
    }

    synchronized void follow(@Nullable StoreSettings store) {
        // Settings without a store would only keep a recovery from the days that are there.
        if (store == null) {
            return;
        }
        StoreAddress before = present;
        present = store.address();
        leftNanos.remove(present);
        if (before != null && !before.equals(present)) {
            leftNanos.put(before, env.nanoTime());
            if (worker == null) {
                worker = new Worker(env, "store-former", this::step);
                worker.start();
            }
            worker.wake();
        }
    }

    @Override
    public synchronized void close() {
        if (worker != null) {
            worker.close();
        }
    }

    private Duration step() {
        leftNanos
                .entrySet()
                .removeIf(left -> env.nanoTime() - left.getValue() > LONGEST_TRYING.toNanos() || tell(left.getKey()));
        return BETWEEN_TRIES;
    }

    private boolean tell(StoreAddress store) {
        try {
            return farewell.leaveIn(store);
        } catch (IOException | CompletionException e) {
            LOG.debug("The former store {} does not know of the move yet", store, e);
            return false;
        }
    }
}
