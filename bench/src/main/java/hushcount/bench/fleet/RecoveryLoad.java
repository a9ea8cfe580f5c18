package hushcount.bench.fleet;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.Sender;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Semaphore;

/** One producer of a recovery run, with a client of its own. Its events are a share of the traffic's, moved to the present. */
final class RecoveryLoad implements AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(20);
    private static final Duration PROBE_GAP = Duration.ofMillis(200);
    /** Enough to meet every shard of a dozen nodes. */
    private static final int PROBE_EVENTS = 200;
    /** The full rate is that of the fill's end, when the state is largest and the code is compiled. */
    private static final Duration RATE_WINDOW = Duration.ofSeconds(40);
    /** Saturation leaves no more than this behind in the client, which would otherwise prolong it. */
    private static final int MOST_SATURATING_BATCHES = 32;

    private final Traffic traffic;
    private final Share share;
    private final HushcountClient client;
    private final Sender sender;
    private final LongestWaits waits;
    private final Semaphore saturating = new Semaphore(MOST_SATURATING_BATCHES);
    private final Event event = new Event();
    private long sent;

    RecoveryLoad(Connection connection, Traffic traffic, Share share, Bookkeeper keeper, LongestWaits waits)
            throws IOException, InterruptedException {
        this.traffic = traffic;
        this.share = share;
        this.waits = waits;
        client = Clients.connect(connection, share);
        sender = keeper.around(new ClientSender(client, traffic.model()));
    }

    /** Sends its share of so many events as fast as the cluster takes them, or until the end. Returns that rate. */
    double fill(long events, Instant end) throws InterruptedException {
        Deque<Instant> recent = new ArrayDeque<>(List.of(Instant.now()));
        while (sent < share.countAmong(events) && recent.getLast().isBefore(end)) {
            saturate();
            recent.addLast(Instant.now());
            while (recent.size() > 2 && recent.getFirst().plus(RATE_WINDOW).isBefore(recent.getLast())) {
                recent.removeFirst();
            }
        }
        long nanos = Duration.between(recent.getFirst(), recent.getLast()).toNanos();
        return (recent.size() - 1.0) * Sender.MOST_EVENTS * 1e9 / Math.max(1, nanos);
    }

    /** Sends at a fixed rate, except when a step saturates. An event's wait runs from when it was due. */
    void hold(double eventsPerSecond, List<RecoveryPlan.Step> steps, Instant end) throws InterruptedException {
        int batch = Math.clamp(Math.round(eventsPerSecond * TICK.toMillis() / 1e3), 1, Sender.MOST_EVENTS);
        Duration gap = Duration.ofNanos(Math.round(batch * 1e9 / eventsPerSecond));
        for (Instant next = Instant.now(); next.isBefore(end) && Instant.now().isBefore(end); ) {
            Instant due = next;
            if (steps.stream().anyMatch(step -> step.saturatesAt(due))) {
                saturate();
                next = Instant.now();
            } else {
                sendWhenDue(batch, due);
                next = due.plus(gap);
            }
        }
    }

    /** Sends a trickle, which builds no queue in the client, so its waits are the cluster's alone. */
    void probe(Instant end) throws InterruptedException {
        for (Instant due = Instant.now(); due.isBefore(end); due = due.plus(PROBE_GAP)) {
            sendWhenDue(PROBE_EVENTS, due);
        }
    }

    @Override
    public void close() {
        client.abort();
    }

    private void saturate() throws InterruptedException {
        saturating.acquire();
        add(Sender.MOST_EVENTS, Instant.now());
        var _ = sender.send().whenComplete((_, _) -> saturating.release());
    }

    private void sendWhenDue(int events, Instant due) throws InterruptedException {
        Deadline.sleepUntil(due);
        add(events, due);
        var _ = sender.send().whenComplete((_, _) -> waits.noteAnswer(due));
    }

    private void add(int events, Instant time) {
        for (int added = 0; added < events; added++) {
            traffic.read(share.index(sent++), event);
            event.makeNoOlderThan(time.toEpochMilli());
            sender.add(event);
        }
    }
}
