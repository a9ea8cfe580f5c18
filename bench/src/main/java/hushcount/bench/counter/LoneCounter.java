package hushcount.bench.counter;

import hushcount.bench.StandInController;
import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.rpc.RpcHandler;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.counter.CounterService;
import hushcount.server.counter.journal.Journal;
import hushcount.server.identity.Genesis;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Lateness;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.FileCopier;
import hushcount.server.view.Day;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import hushcount.wire.HashRange;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A real counter service, with the caller as its one ledger, its controller and its network. */
final class LoneCounter implements Peers, DeltaFeed, AutoCloseable {
    static final int MIDNIGHT = Minutes.firstOf(20_500);

    private final Genesis genesis;
    private final Path directory;
    private final List<DayPlan> plans;
    private final Map<Integer, RpcHandler> handlers = new ConcurrentHashMap<>();
    private final BlockingQueue<Pull> pulls = new LinkedBlockingQueue<>();
    private final FileCopier copier = new FileCopier(Environment.SYSTEM, this);
    private PrometheusRegistry metrics = new PrometheusRegistry();
    private final StandInController controller;
    private CounterService service;

    private record Pull(Cursor from, int shards, CompletableFuture<Outcome> outcome) {}

    LoneCounter(Genesis genesis, Path directory) {
        this.genesis = genesis;
        this.directory = directory;
        Calibration calibration = Calibration.of(Parameters.DEFAULT);
        plans = List.of(0, 1).stream()
                .map(day ->
                        new DayPlan(Minutes.day(MIDNIGHT) + day, calibration, DaySecret.generate(new SecureRandom())))
                .toList();
        controller = new StandInController(viewOf(null));
        service = startService();
    }

    private CounterService startService() {
        return new CounterService(
                Environment.SYSTEM,
                genesis,
                directory,
                controller,
                this,
                this,
                copier,
                DiskGuard.none(),
                _ -> Optional.empty(),
                Journal.USUAL_LEAST_BYTES,
                () -> false,
                metrics);
    }

    CounterService service() {
        return service;
    }

    View view() {
        return controller.current();
    }

    DayPlan plan() {
        return plans.getFirst();
    }

    View.Published day() {
        return controller.current().newestOf(Minutes.day(MIDNIGHT)).orElseThrow();
    }

    double gauge(String name) {
        var snapshot = (GaugeSnapshot) metrics.scrape(name::equals).iterator().next();
        return snapshot.getDataPoints().getFirst().getValue();
    }

    /** Returns once the counter has added the rows and asks for more. */
    void send(List<Slice> slices) throws InterruptedException {
        answer(slices, 0);
        pulls.add(nextPull());
    }

    void publishThrough(int minute) throws InterruptedException {
        answer(List.of(), minute);
        while (controller.current().progress().nextMinute() <= minute) {
            int next = controller.current().progress().nextMinute();
            int count =
                    Math.min(minute + 1 - next, controller.current().progress().mostMinutesAtOnce());
            List<CounterCopy> copies = awaitCopies(copy -> copy.digests().size() == count);
            controller.show(viewOf(new Publication(
                    next + count - 1,
                    copies.stream().map(copy -> copy.digests().getLast()).toList())));
        }
    }

    /** Until the checkpoints that follow a journaled minute are written too. */
    void awaitSaved() throws InterruptedException {
        awaitDurable();
        while (gauge("hushcount_counter_unsaved_bytes") > 0) {
            Thread.sleep(20);
        }
    }

    /** Until a release could be published. */
    void awaitDurable() throws InterruptedException {
        awaitCopies(copy -> copy.complete()
                && copy.durableMinute() == controller.current().progress().nextMinute() - 1);
    }

    void restart() throws InterruptedException {
        service.close();
        pulls.clear();
        metrics = new PrometheusRegistry();
        service = startService();
        awaitSaved();
    }

    @Override
    public String self() {
        return "n1";
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        return Objects.requireNonNull(handlers.get(method)).handle(request);
    }

    @Override
    public void register(int method, RpcHandler handler) {
        handlers.put(method, handler);
    }

    @Override
    public CompletableFuture<Outcome> pull(Cursor from, int[] counterShards) {
        Pull pull = new Pull(from, counterShards.length, new CompletableFuture<>());
        pulls.add(pull);
        return pull.outcome();
    }

    @Override
    public void close() {
        service.close();
        copier.close();
    }

    private void answer(List<Slice> slices, int sealedMinute) throws InterruptedException {
        Pull pull = nextPull();
        Cursor from = pull.from();
        Cursor next = new Cursor(1, from.seq() + 1, from.head() + 1, Math.max(from.sealedMinute(), sealedMinute));
        pull.outcome().complete(new Deltas(slices, next, null));
    }

    private Pull nextPull() throws InterruptedException {
        Pull pull = pulls.take();
        while (pull.shards() < genesis.counterShards()) {
            pull = pulls.take();
        }
        return pull;
    }

    private List<CounterCopy> awaitCopies(Predicate<CounterCopy> ready) throws InterruptedException {
        List<CounterCopy> copies = service.report();
        while (copies.size() < genesis.counterShards() || !copies.stream().allMatch(ready)) {
            controller.awaitReport(Duration.ofMillis(20));
            copies = service.report();
        }
        return copies;
    }

    private View viewOf(@Nullable Publication published) {
        int next = published == null ? MIDNIGHT : published.minute() + 1;
        Placement here = Placement.on(List.of(self()));
        Origin origin = new Origin(MIDNIGHT, 0, List.of(new Origin.Shard(1, new HashRange(0, -1))));
        List<Placement> counters = Collections.nCopies(genesis.counterShards(), here);
        List<Day> days = plans.stream()
                .map(plan -> {
                    boolean closed = plan.day() < Minutes.day(next);
                    return new Day(plan, Lateness.of(Duration.ZERO), Duration.ZERO, closed, closed ? published : null);
                })
                .toList();
        return new View(
                next,
                new Topology(1, new Roster(1, List.of(), here), origin, List.of(), counters, List.of()),
                new Schedule(Minutes.day(next), MIDNIGHT, 0, days),
                new Progress(published, next, 0, 0, 0));
    }
}
