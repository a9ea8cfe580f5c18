package hushcount.bench.faults.load;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Play;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;

/** Decides what to send next: new events at a set rate, those with no verdict, and some that have one already. */
public final class Backlog {
    private static final long SECOND = 1_000_000_000L;
    private static final int MOST_SECONDS_OWED = 10;
    private static final int SPIKE_FACTOR = 3;
    private static final double ECHO_SHARE = 0.15;
    private static final double OTHER_PAYLOAD_SHARE = 0.03;

    private record Due(long nanos, Play play) {}

    private final Workload workload;
    private final int rate;
    private final Random random;
    private final PriorityQueue<Due> retries = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));
    private final PriorityQueue<Due> echoes = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));
    private long madeUntil = System.nanoTime();
    private int inFlight;
    private boolean spike;
    private boolean ending;

    public Backlog(Workload workload, int rate, long seed) {
        this.workload = workload;
        this.rate = rate;
        this.random = new Random(seed);
    }

    synchronized List<Play> take(long clockMillis) {
        long now = System.nanoTime();
        List<Play> batch = new ArrayList<>();
        takeDue(retries, now, batch);
        long fresh = Math.min(now - madeUntil, SECOND) * rate * (spike ? SPIKE_FACTOR : 1) / SECOND;
        if (fresh > 0) {
            madeUntil = now;
        }
        if (!ending && inFlight + retries.size() < MOST_SECONDS_OWED * rate) {
            takeDue(echoes, now, batch);
            for (int i = 0; i < fresh; i++) {
                batch.add(workload.next(clockMillis, spike));
            }
        }
        for (Play play : batch) {
            if (random.nextDouble() < ECHO_SHARE) {
                echo(play, now);
            }
        }
        Collections.shuffle(batch, random);
        inFlight += batch.size();
        return batch;
    }

    /** From 10 ms later, which races the first attempt, to 100 s, which outlasts a fault or a test midnight. */
    private void echo(Play play, long now) {
        echoes.add(new Due(now + (long) (SECOND * Math.pow(10, random.nextDouble(-2, 2))), play));
    }

    private void takeDue(PriorityQueue<Due> queue, long now, List<Play> batch) {
        while (batch.size() < rate && !queue.isEmpty() && queue.element().nanos() <= now) {
            batch.add(queue.remove().play());
        }
    }

    synchronized void settle(Exchange exchange) {
        inFlight -= exchange.plays().size();
        for (int i = 0; i < exchange.plays().size(); i++) {
            Play play = exchange.plays().get(i);
            History.Status status = exchange.results().get(i).status();
            long now = exchange.answered().nanos();
            if (status.leavesDoubt()) {
                retries.add(new Due(now + random.nextLong(2 * SECOND), play));
            } else if (status.acknowledges() && random.nextDouble() < OTHER_PAYLOAD_SHARE) {
                // Only after an acknowledgement is it certain which payload was first.
                echo(workload.withOtherPayload(play), now);
            }
        }
    }

    public synchronized void setSpike(boolean on) {
        spike = on;
    }

    /** From now on, only events without a verdict are sent. */
    public synchronized void end() {
        ending = true;
    }

    public synchronized boolean isEmpty() {
        return inFlight == 0 && retries.isEmpty();
    }
}
