package hushcount.bench.fleet;

import hushcount.bench.Latest;
import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "observe", description = "Records each minute's release lag, and the published values of the sample.")
final class FleetObserver implements Callable<Integer> {
    private static final Duration POLL_PAUSE = Duration.ofMillis(25);
    private static final Duration LOOK_UP_PAUSE = Duration.ofMillis(50);
    /** A node that takes longer has missed the release. */
    private static final Duration PATIENCE = Duration.ofSeconds(45);
    /** Connections are opened this long before a minute's end, so that its lag holds no handshake of the observer's. */
    private static final Duration LEAD = Duration.ofSeconds(5);

    @Mixin
    private FleetLoad load = new FleetLoad();

    @Option(names = "--start", required = true, description = "When the schedule begins.")
    private Instant start = Instant.EPOCH;

    @Option(names = "--watch", description = "How many nodes are asked for each release.")
    private int watched = 3;

    @Option(names = "--look-ups", description = "Also time look-ups, about 15 a second.")
    private boolean lookUps;

    @Option(names = "--out", required = true, description = "The folder for the record.")
    private Path out = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    /** Seconds from a minute's end until a node named it as the latest, and until it served a chart of all shards. */
    record Lag(double named, double whole) {}

    /** The lags are of the watched nodes that served the release. */
    record Minute(List<Lag> lags, int missed, double lookUpP50Millis, double lookUpP99Millis, int failedLookUps) {}

    record Observed(String run, Span span, List<Minute> minutes, Published published) {}

    private record LookUps(Histogram micros, int failed) {}

    @Override
    public Integer call() throws IOException {
        Nodes nodes = new Nodes(connection, Role.ANALYST, 0);
        List<Api> some = nodes.some(watched);
        Span span = load.span(start);
        Sample sample = new Sample(load.traffic(start));
        Analyst analyst = new Analyst(nodes, sample, span);
        List<CompletableFuture<Minute>> watches = new ArrayList<>();
        for (int number = 0; number < span.minutes(); number++) {
            Instant minute = span.minute(number);
            watches.add(Nodes.async(() -> watch(some, sample, minute)));
        }
        List<Minute> minutes = new ArrayList<>();
        try {
            for (int number = 0; number < span.minutes(); number++) {
                minutes.add(watches.get(number).join());
                System.err.println(span.minute(number) + ": " + minutes.getLast());
                save(span, minutes, analyst);
                Analyst.await(nodes, span.minute(number));
                analyst.readNext();
            }
            analyst.readAllAgain();
        } finally {
            watches.stream().skip(minutes.size()).map(CompletableFuture::join).forEach(minutes::add);
            save(span, minutes, analyst);
        }
        return 0;
    }

    private void save(Span span, List<Minute> minutes, Analyst analyst) throws IOException {
        new RunFiles(out).writeObserver(new Observed(load.describe(start), span, minutes, analyst.published()));
    }

    private Minute watch(List<Api> nodes, Sample sample, Instant minute) {
        List<CompletableFuture<Optional<Lag>>> racing =
                nodes.stream().map(node -> Nodes.async(() -> lag(node, minute))).toList();
        LookUps times = lookUps ? timeLookUps(nodes, sample, minute) : new LookUps(new Histogram(2), 0);
        List<Lag> lags = racing.stream().flatMap(lag -> lag.join().stream()).toList();
        return new Minute(
                lags,
                nodes.size() - lags.size(),
                times.micros.getValueAtPercentile(50) / 1e3,
                times.micros.getValueAtPercentile(99) / 1e3,
                times.failed);
    }

    private static Optional<Lag> lag(Api node, Instant minute) {
        Instant end = minute.plus(Duration.ofMinutes(1));
        Deadline.sleepUntil(end.minus(LEAD));
        var _ = Nodes.async(() -> Nodes.tryOnce(node, api -> api.get("/v1/top?n=1")));
        Deadline.sleepUntil(end);
        BooleanSupplier named = () -> Nodes.tryOnce(node, Latest::ask)
                .filter(latest -> Latest.hasReached(latest, minute))
                .isPresent();
        BooleanSupplier whole = () -> serves(node, "/v1/top?n=1&minute=" + minute);
        return secondsUntil(named, end)
                .flatMap(first -> secondsUntil(whole, end).map(then -> new Lag(first, then)));
    }

    private static Optional<Double> secondsUntil(BooleanSupplier condition, Instant from) {
        while (Instant.now().isBefore(from.plus(PATIENCE))) {
            if (condition.getAsBoolean()) {
                return Optional.of(Duration.between(from, Instant.now()).toMillis() / 1e3);
            }
            Deadline.sleep(POLL_PAUSE);
        }
        return Optional.empty();
    }

    private static LookUps timeLookUps(List<Api> nodes, Sample sample, Instant minute) {
        Deadline.sleepUntil(minute);
        Histogram micros = new Histogram(2);
        int failed = 0;
        for (int turn = 0; Instant.now().isBefore(minute.plus(Duration.ofMinutes(1))); turn++) {
            Sample.Key key = sample.keys()
                    .get(Math.floorMod(Distinct.mix(turn), sample.keys().size()));
            long began = System.nanoTime();
            if (serves(nodes.get(turn % nodes.size()), "/v1/counts?track=" + key.track() + "&region=" + key.region())) {
                micros.recordValue((System.nanoTime() - began) / 1000);
            } else {
                failed++;
            }
            Deadline.sleep(LOOK_UP_PAUSE);
        }
        return new LookUps(micros, failed);
    }

    private static boolean serves(Api node, String path) {
        return Nodes.tryOnce(node, api -> api.get(path))
                .filter(answer -> answer.status() == 200)
                .isPresent();
    }
}
