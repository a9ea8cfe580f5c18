package hushcount.bench.faults.load;

import static hushcount.bench.faults.history.History.MINUTE_MILLIS;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Moment;
import hushcount.bench.faults.history.History.Span;
import hushcount.server.identity.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Knows the cluster's time and its newest minute, as far as a client can, and moves a test cluster's clock. */
public final class Timekeeper {
    /** How far a real cluster's time may be from this machine's. */
    private static final long SKEW_MILLIS = 5_000;

    private static final int STEPS_A_MINUTE = 4;
    private static final long STEP_MILLIS = MINUTE_MILLIS / STEPS_A_MINUTE;

    /** A test clock waits for the releases, or an outage would make every waiting event late. */
    private static final int MOST_MINUTES_UNPUBLISHED = 4;

    private final Nodes nodes;
    private final History history;
    private final boolean testClock;
    private final int firstMinute;
    private final AtomicLong requested;
    private final AtomicLong confirmed;
    private final AtomicInteger published;
    private final Map<Integer, Long> endedNanos = new ConcurrentHashMap<>();
    private volatile boolean held;

    public Timekeeper(Nodes nodes, History history, boolean testClock, long startMillis) {
        this.nodes = nodes;
        this.history = history;
        this.testClock = testClock;
        this.firstMinute = History.minuteOf(startMillis);
        this.requested = new AtomicLong(startMillis);
        this.confirmed = new AtomicLong(startMillis);
        this.published = new AtomicInteger(History.NO_MINUTE);
    }

    public void start(Chores chores, Duration testMinute) {
        if (testClock) {
            chores.every(testMinute.dividedBy(STEPS_A_MINUTE), 1, this::step);
            chores.every(Duration.ofMillis(100), 20, this::announce);
        }
    }

    /** Has a test clock's minutes end when the real ones do. Returns how far it is ahead of this machine's. */
    public Duration startAtRealPace(Chores chores) {
        if (!testClock) {
            return Duration.ZERO;
        }
        long ahead = Math.ceilDiv(requested.get() - System.currentTimeMillis(), MINUTE_MILLIS) * MINUTE_MILLIS;
        chores.every(Duration.ofMillis(10), 1, () -> {
            long due = (System.currentTimeMillis() + ahead) / STEP_MILLIS * STEP_MILLIS;
            if (!held && due > requested.get()) {
                moveTo(due);
            }
        });
        chores.every(Duration.ofMillis(100), 20, this::announce);
        return Duration.ofMillis(ahead);
    }

    public boolean isTestClock() {
        return testClock;
    }

    /** The minute in which the run began. */
    public int firstMinute() {
        return firstMinute;
    }

    public long millis() {
        return testClock ? confirmed.get() : System.currentTimeMillis();
    }

    public Moment now() {
        long millis = millis();
        int newest = published.get();
        if (testClock) {
            return new Moment(System.nanoTime(), millis, requested.get(), newest);
        }
        // With one clock wrong and another away, a shard's time stands still. Only a release shows that it has moved.
        long proven = History.startOf(Math.max(firstMinute - 1, newest + 1)).toEpochMilli();
        return new Moment(System.nanoTime(), Math.min(proven, millis - SKEW_MILLIS), millis + SKEW_MILLIS, newest);
    }

    /** The minute whose end comes next. */
    public int openMinute() {
        return History.minuteOf(testClock ? requested.get() : millis());
    }

    void sawPublished(int minute) {
        long nanos = System.nanoTime();
        int before = published.getAndAccumulate(minute, Math::max);
        for (int each = Math.max(firstMinute, before + 1); each <= minute; each++) {
            long millisAgo = millis() - History.startOf(each + 1).toEpochMilli();
            long ended = testClock ? endedNanos.getOrDefault(each, nanos) : nanos - millisAgo * 1_000_000;
            history.releaseWaits.put(each, new Span(ended, nanos));
        }
    }

    /** Stops or resumes a test clock's own steps. */
    public synchronized void setHeld(boolean on) {
        held = on;
    }

    /** Asks for a test clock to be at this time or later. */
    public synchronized void moveTo(long millis) {
        long before = requested.getAndAccumulate(millis, Math::max);
        for (int minute = History.minuteOf(before); minute < History.minuteOf(millis); minute++) {
            endedNanos.put(minute, System.nanoTime());
        }
    }

    /** Has a test clock go to the last minute of its day. Returns the minute that follows; empty on the real clock. */
    public Optional<Integer> leapToEveOfMidnight() {
        if (!testClock) {
            return Optional.empty();
        }
        int midnight = (openMinute() / History.DAY_MINUTES + 1) * History.DAY_MINUTES;
        moveTo(History.startOf(midnight - 1).toEpochMilli());
        return Optional.of(midnight);
    }

    private synchronized void step() {
        int unpublished = openMinute() - Math.max(firstMinute, published.get());
        if (!held && confirmed.get() == requested.get() && unpublished <= MOST_MINUTES_UNPUBLISHED) {
            moveTo((requested.get() / STEP_MILLIS + 1) * STEP_MILLIS);
        }
    }

    private void announce() {
        long target = requested.get();
        if (target > confirmed.get()) {
            String body = "{\"now\": \"" + Instant.ofEpochMilli(target) + "\"}";
            if (nodes.ask(nodes.any(), Role.OPERATOR, "/v1/admin/clock", body, Nodes.READ_PATIENCE)
                            .status()
                    == 200) {
                confirmed.accumulateAndGet(target, Math::max);
            }
        }
    }
}
