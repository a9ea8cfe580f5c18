package hushcount.server.counter;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.server.counter.Pulls.Arrival;
import hushcount.server.counter.copy.PeerFiles;
import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.feed.DeltaFeed.DeadEnd;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.view.ClusterView;
import hushcount.server.view.View;
import hushcount.server.view.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** The thread on a release's path: it feeds the copies and closes their minutes, and never waits for a disk. */
final class Driver implements AutoCloseable {
    private static final int MOST_LANES = 8;
    private static final int RECOVERY_THREADS = 4;
    private static final Duration REST = Duration.ofMillis(500);

    private final Environment env;
    private final Copies copies;
    private final ClusterView views;
    private final PeerFiles peerFiles;
    private final Worker worker;
    private final ShardWorkers lanes;
    private final Pulls pulls;
    private final CountingBacklog backlog;
    private final Gathering gathering = new Gathering();
    private final AtomicBoolean woken = new AtomicBoolean();
    private final MinuteDelays delays;
    private final Set<ShardCopy> recovering = ConcurrentHashMap.newKeySet();
    private final ExecutorService recoveries;
    private final BooleanSupplier loadsWait;
    private boolean inLull;

    /** Whether the thread sleeps until its next round, and then takes whatever has arrived. */
    private volatile boolean isGathering;

    Driver(
            Environment env,
            Copies copies,
            ClusterView views,
            DeltaFeed feed,
            PeerFiles peerFiles,
            MinuteDelays delays,
            BooleanSupplier loadsWait) {
        this.loadsWait = loadsWait;
        this.env = env;
        worker = new Worker(env, "counter", Urgency.RELEASE, this::step);
        lanes = new ShardWorkers(env, "counter", Urgency.RELEASE, MOST_LANES);
        // At a start, the release waits for the ledgers just as much, and so do events.
        recoveries = env.pool("counter-recovery", Urgency.VERDICT, RECOVERY_THREADS);
        backlog = new CountingBacklog(env);
        this.delays = delays;
        this.copies = copies;
        this.views = views;
        this.peerFiles = peerFiles;
        this.pulls = new Pulls(feed, delays, this::noteArrival);
    }

    void start() {
        worker.start();
    }

    /** See {@link CountingBacklog#age}. */
    Duration behindFor() {
        return backlog.age();
    }

    /** See {@link CountingBacklog#isRecount}. */
    boolean isRecounting() {
        return backlog.isRecount();
    }

    void wake() {
        woken.set(true);
        worker.wake();
    }

    @Override
    public void close() {
        worker.close();
        recoveries.shutdownNow();
        lanes.close();
    }

    /** In a large cluster rows come from dozens of nodes, and waking for each would cost a sixth as much as counting them. */
    private void noteArrival(Arrival arrival) {
        if (!isGathering || !Gathering.mayWait(arrival, env.currentTimeMillis())) {
            worker.wake();
        }
    }

    private Duration step() {
        isGathering = false;
        boolean wasWoken = woken.getAndSet(false);
        if (wasWoken) {
            pulls.doubt();
        }
        View view = views.current();
        if (view == null) {
            return REST;
        }
        long now = env.currentTimeMillis();
        Duration wait = wasWoken ? Duration.ZERO : gathering.left(pulls.waiting(), now);
        if (wait.isPositive()) {
            isGathering = true;
            return wait;
        }
        Collection<ShardCopy> held = copies.all();
        List<Arrival> arrivals = pulls.takeArrivals();
        gathering.took(arrivals, now);
        backlog.roundBegins();
        arrivals.forEach(arrival -> backlog.noteAnswer(arrival.from().shard(), arrival.isFull()));
        if (!wasWoken && !arrivals.isEmpty() && arrivals.stream().allMatch(Arrival::isMidMinute)) {
            lanes.forEachUnhurried(held, copy -> feed(copy, arrivals, view));
        } else {
            feedAndAdvance(held, arrivals, view);
        }
        backlog.roundEnds();
        ReleasePause releasePause = new ReleasePause(env.currentTimeMillis());
        boolean wasInLull = inLull;
        pulls.renew(awake(held, releasePause), arrivals);
        if (wasInLull && !inLull) {
            writeRuns(held, view);
        }
        if (!loadsWait.getAsBoolean()) {
            held.forEach(this::recoverIfOrdered);
        }
        return inLull ? Collections.min(List.of(REST, releasePause.left())) : REST;
    }

    private void feedAndAdvance(Collection<ShardCopy> held, List<Arrival> arrivals, View view) {
        long mostUnsavedBytes = copies.mostUnsavedBytes();
        AtomicBoolean closedAny = new AtomicBoolean();
        lanes.forEach(held, copy -> {
            feed(copy, arrivals, view);
            if (copy.advance(view, mostUnsavedBytes)) {
                closedAny.set(true);
            }
        });
        if (closedAny.get()) {
            delays.minuteClosed();
            pulls.doubt();
            views.reportSoon();
        }
    }

    private static void feed(ShardCopy copy, List<Arrival> arrivals, View view) {
        List<DayTally.Answer> answers = new ArrayList<>();
        for (Arrival arrival : arrivals) {
            if (arrival.shards().get(copy.store().shard())) {
                switch (arrival.outcome()) {
                    case Deltas deltas -> answers.add(new DayTally.Answer(arrival.from(), deltas));
                    case DeadEnd end -> copy.accept(view, arrival.from(), end);
                }
            }
        }
        if (!answers.isEmpty()) {
            copy.accept(view, answers);
        }
    }

    /**
     * On one thread, and only once the release is out. Until this code is compiled, threads that run it together fight
     * over its profile's counters, and take several times the processor's time.
     */
    private void writeRuns(Collection<ShardCopy> held, View view) {
        if (view.progress().nextMinute() == Minutes.of(env.currentTimeMillis())) {
            held.forEach(copy -> copy.writeRun(view));
        }
    }

    private Collection<ShardCopy> awake(Collection<ShardCopy> held, ReleasePause releasePause) {
        if (inLull && releasePause.left().isZero()) {
            pulls.doubt();
        }
        inLull = releasePause.left().isPositive();
        return inLull
                ? held.stream()
                        .filter(copy -> !releasePause.follows(copy.closedMinute()))
                        .toList()
                : held;
    }

    private void recoverIfOrdered(ShardCopy copy) {
        if (!recovering.contains(copy)) {
            copy.recoveryDelay().ifPresent(delay -> {
                recovering.add(copy);
                env.schedule(delay, () -> recoveries.execute(() -> recover(copy)));
            });
        }
    }

    private void recover(ShardCopy copy) {
        copy.recover(Objects.requireNonNull(views.current()), peerFiles);
        backlog.noteLoadedCopy();
        recovering.remove(copy);
        views.reportSoon();
        wake();
    }
}
