package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.ledger.legacy.Erasure;
import hushcount.server.ledger.legacy.LogEraser;
import hushcount.server.raft.RaftHost;
import hushcount.server.view.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds copies that still hold an older format's listeners after their day has passed the horizon, as happens without a leader or a
 * controller. It stops each such copy, has a {@link LogEraser} rewrite its files, and lets it start again.
 */
final class OlderDaySweeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OlderDaySweeper.class);
    private static final Duration GAP = Duration.ofSeconds(2);

    /** A shard with a leader erases through its log by then, which stops no copy. */
    private static final Duration GRACE = Duration.ofSeconds(10);

    private static final Duration AFTER_FAILURE = Duration.ofMinutes(5);

    private final Environment env;
    private final RaftHost raft;
    private final LedgerReplicas replicas;
    private final RememberedHorizon horizon;
    private final LogEraser.Node node;
    private final Worker worker;
    /** When each overdue shard is to be erased. */
    private final Map<Integer, Long> dueNanos = new HashMap<>();

    private int firstKeptDay;

    /** Starts at once. */
    OlderDaySweeper(
            Environment env, RaftHost raft, LedgerReplicas replicas, RememberedHorizon horizon, LogEraser.Node node) {
        this.env = env;
        this.raft = raft;
        this.replicas = replicas;
        this.horizon = horizon;
        this.node = node;
        worker = new Worker(env, "ledger-older-days", this::sweep);
        worker.start();
    }

    @Override
    public void close() {
        worker.close();
    }

    private Duration sweep() throws IOException {
        RememberedHorizon.Note note = horizon.note().orElse(null);
        if (note == null || note.firstKeptDay() <= Minutes.day(note.origin().firstMinute())) {
            return GAP;
        }
        if (note.firstKeptDay() != firstKeptDay) {
            firstKeptDay = note.firstKeptDay();
            dueNanos.clear();
        }
        for (int shard : raft.storedGroups().stream()
                .filter(group -> group > 0)
                .map(Math::toIntExact)
                .sorted()
                .toList()) {
            try (var eraser = new LogEraser(node, note.origin(), shard, erasureBy(note))) {
                if (!isOverdue(shard, eraser)) {
                    dueNanos.remove(shard);
                } else if (env.nanoTime() - dueNanos.computeIfAbsent(shard, _ -> after(GRACE)) >= 0) {
                    erase(shard, eraser);
                }
            }
        }
        return GAP;
    }

    private boolean isOverdue(int shard, LogEraser eraser) {
        try {
            return raft.needsRewrite(shard, eraser);
        } catch (IOException e) {
            // The replica has just replaced the files, or they are damaged and it will.
            LOG.debug("Cannot tell what ledger {} holds", shard, e);
            return false;
        }
    }

    private void erase(int shard, LogEraser eraser) {
        dueNanos.put(shard, after(AFTER_FAILURE));
        try (var _ = replicas.suspend(shard)) {
            raft.rewrite(shard, eraser);
            dueNanos.remove(shard);
            LOG.info("Ledger {} has erased the listeners of an older version's day without a leader", shard);
        } catch (LogEraser.OpenDayException e) {
            dueNanos.put(shard, after(Duration.ofDays(1)));
            LOG.warn(
                    "Ledger {} needs a leader to erase its listeners before the next day's end, since {}",
                    shard,
                    e.getMessage());
        } catch (IOException e) {
            LOG.warn("Ledger {} cannot erase the listeners of an older version's day yet", shard, e);
        }
    }

    private long after(Duration wait) {
        return env.nanoTime() + wait.toNanos();
    }

    private static Erasure erasureBy(RememberedHorizon.Note note) {
        int today = Minutes.day(Minutes.of(note.trustedMillis()));
        long latenessMillis = Objects.requireNonNull(
                        note.outlook().latenessMillisByDay().floorEntry(today))
                .getValue();
        return new Erasure(
                note.firstKeptDay(), Minutes.startMillis(Minutes.firstOf(note.firstKeptDay())) + latenessMillis);
    }
}
