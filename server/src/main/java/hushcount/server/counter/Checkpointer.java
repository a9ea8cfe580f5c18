package hushcount.server.counter;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and deletes copies, and writes their checkpoints, for which each release waits. */
final class Checkpointer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final int MOST_LANES = 4;
    private static final Duration REST = Duration.ofMillis(500);
    private static final Duration AFTER_FAILURE = Duration.ofSeconds(3);

    private final Copies copies;
    private final ClusterView views;
    private final Runnable onChange;
    private final Worker worker;
    private final ShardWorkers lanes;
    private long followedVersion = -1;

    Checkpointer(Environment env, Copies copies, ClusterView views, Runnable onChange) {
        worker = new Worker(env, "counter-saver", Urgency.RELEASE, this::step);
        lanes = new ShardWorkers(env, "counter-saver", Urgency.RELEASE, MOST_LANES);
        this.copies = copies;
        this.views = views;
        this.onChange = onChange;
    }

    void start() {
        worker.start();
    }

    void wake() {
        worker.wake();
    }

    @Override
    public void close() {
        worker.close();
        lanes.close();
    }

    private Duration step() throws IOException {
        View view = views.current();
        if (view == null) {
            return REST;
        }
        if (view.version() != followedVersion) {
            copies.follow(view);
            followedVersion = view.version();
            onChange.run();
        }
        List<ShardCopy> unsaved = copies.all().stream()
                .filter(copy -> copy.store().hasUnsavedRelease(view))
                .toList();
        if (unsaved.isEmpty()) {
            return REST;
        }
        Optional<IOException> failure =
                lanes.tryEach(unsaved, copy -> copy.store().save(view));
        views.reportSoon();
        onChange.run();
        failure.ifPresent(e -> LOG.warn("Counters cannot write checkpoints, and will try again: {}", e.toString()));
        return failure.isPresent() ? AFTER_FAILURE : REST;
    }
}
