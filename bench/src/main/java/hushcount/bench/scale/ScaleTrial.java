package hushcount.bench.scale;

import hushcount.bench.Figures;
import hushcount.bench.Processes;
import hushcount.bench.speed.CountCheck;
import hushcount.bench.speed.LagWatch;
import hushcount.bench.speed.Window;
import hushcount.bench.speed.Workload;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.client.HushcountClient;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Share;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One size: a fresh cluster with TLS on the real clock, first idle and then under load. */
final class ScaleTrial implements AutoCloseable {
    /** Each node has the threads that it would have on one core. So many optimizing compilers would fill the machine. */
    private static final String[] SMALL_NODE = {
        "-XX:ActiveProcessorCount=1", LocalCluster.QUICK_START, "-Xmx256m", "-Xmn64m", "-XX:-UseTransparentHugePages"
    };

    private static final Duration IDLE_TIME = Duration.ofSeconds(10);
    private static final Duration AFTER_RELEASE = Duration.ofSeconds(5);

    private final LocalCluster cluster;
    private final Processes servers;
    private final List<HushcountClient> clients = new ArrayList<>();

    private ScaleTrial(LocalCluster cluster) {
        this.cluster = cluster;
        servers = new Processes(cluster.nodes().stream().map(LocalNode::process).toList());
    }

    static Figures run(int nodes, int producers, Workload workload) throws IOException, InterruptedException {
        Instant launched = Instant.now();
        try (ScaleTrial trial = new ScaleTrial(LocalCluster.temporary()
                .nodes(nodes)
                .tls()
                .javaOptions(SMALL_NODE)
                .start())) {
            trial.cluster.awaitSettled();
            Figures figures = new Figures()
                    .put("nodes", nodes)
                    .put("start_s", Duration.between(launched, Instant.now()).toMillis() / 1e3)
                    .put("idle_cores_per_node", trial.idleCores() / nodes);
            return trial.load(figures, producers, workload);
        }
    }

    private double idleCores() {
        Duration before = servers.cpu();
        Deadline.sleep(IDLE_TIME);
        return (double) servers.cpu().minus(before).toNanos() / IDLE_TIME.toNanos();
    }

    private Figures load(Figures figures, int producers, Workload workload) throws IOException, InterruptedException {
        while (clients.size() < producers) {
            clients.add(cluster.client().connect());
        }
        Instant begin = Instant.now();
        Instant measured = begin.plus(Workload.WARM_UP);
        Traffic traffic = workload.traffic(begin);
        // Analysts ask a few nodes. Asking all, at once, would be more work than the release.
        List<LocalNode> asked = Stream.of(
                        0, cluster.nodes().size() / 2, cluster.nodes().size() - 1)
                .distinct()
                .map(cluster.nodes()::get)
                .toList();
        LagWatch lags = new LagWatch(cluster, asked, measured, workload.minutes());
        CompletableFuture<NodeCosts> first = at(measured, () -> NodeCosts.read(cluster));
        CompletableFuture<NodeCosts> last = at(begin.plus(workload.end()), () -> NodeCosts.read(cluster));
        List<CompletableFuture<NodeCosts>> releases = lags.minutes().stream()
                .map(minute -> at(minute.plusSeconds(60).plus(AFTER_RELEASE), () -> NodeCosts.read(cluster)))
                .toList();
        Iterator<HushcountClient> client = clients.iterator();
        try (LoadDriver driver = LoadDriver.start(
                traffic, Share.ALL, producers, begin, () -> new ClientSender(client.next(), traffic.model()))) {
            Window window = Window.measure(driver, workload, servers);
            if (driver.score().refused() > 0) {
                throw new Failure("every event should count, but the verdicts were "
                        + driver.score().verdicts());
            }
            figures.put("max_lag_s", Collections.max(lags.seconds()))
                    .put("lags_s", lags.seconds())
                    .put(
                            "stages_s",
                            releases.stream()
                                    .map(read -> read.join().stages().json())
                                    .toList());
            return last.join()
                    .addCosts(figures, first.join(), workload.minutes())
                    .put("load", window.figures().put("producers", producers))
                    .put("checked", CountCheck.run(cluster.api(Role.ANALYST), driver.tally(), lags.minutes()));
        }
    }

    private static <T> CompletableFuture<T> at(Instant time, Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Deadline.sleepUntil(time);
                    return task.get();
                },
                Thread::startVirtualThread);
    }

    @Override
    public void close() {
        clients.forEach(HushcountClient::abort);
        cluster.close();
    }
}
