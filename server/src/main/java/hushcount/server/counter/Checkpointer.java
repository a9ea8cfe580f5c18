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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and deletes copies, and writes their checkpoints: after every release, unless releases come very fast. */
final class Checkpointer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
    private static final int MOST_LANES = 4;
    private static final Duration REST = Duration.ofMillis(500);
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(3);

    /** A slow disk is left to the ledgers for most of the time. */
    private static final int PAUSE_PER_WORK = 2;

    private final Environment env;
    private final Copies copies;
    private final ClusterView views;
    private final Runnable onChange;
    private final Worker worker;
    private final ShardWorkers lanes;
    private long nextRoundNanos;
    private long followedVersion = -1;

    Checkpointer(Environment env, Copies copies, ClusterView views, Runnable onChange) {
        this.env = env;
        worker = new Worker(env, "counter-saver", this::step);
        lanes = new ShardWorkers(env, "counter-saver", Urgency.BULK, MOST_LANES);
        nextRoundNanos = env.nanoTime();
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
        ReleasePause releasePause = ReleasePause.ofSaving(env.currentTimeMillis());
        if (releasePause.follows(view.progress().nextMinute() - 1)) {
            return releasePause.left();
        }
        long started = env.nanoTime();
        boolean due = started - nextRoundNanos >= 0;
        long crowded = copies.mostUnsavedBytes() / 2;
        List<ShardCopy> chosen = copies.all().stream()
                .filter(copy -> copy.store().hasUnsavedRelease(view)
                        && (due || copy.store().unsavedBytes() > crowded))
                .toList();
        if (!chosen.isEmpty()) {
            lanes.tryEach(chosen, copy -> copy.store().save(view))
                    .ifPresent(
                            e -> LOG.warn("Counters cannot write checkpoints, and will try again: {}", e.toString()));
            onChange.run();
            long now = env.nanoTime();
            nextRoundNanos =
                    due ? now + Math.max(LEAST_PAUSE.toNanos(), PAUSE_PER_WORK * (now - started)) : nextRoundNanos;
        }
        return REST;
    }
}
