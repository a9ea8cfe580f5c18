package hushcount.bench.fleet;

import hushcount.bench.Figures;
import hushcount.bench.fleet.FleetObserver.Lag;
import hushcount.bench.fleet.FleetObserver.Observed;
import hushcount.bench.fleet.FleetProducer.Minute;
import hushcount.bench.fleet.FleetProducer.Summary;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "report", description = "Merges a run's files into a table by minute, and checks the counts.")
final class FleetReport implements Callable<Integer> {
    /** The limit on acknowledgements, on the backlog and on the lag. */
    private static final double LIMIT_SECONDS = 1;
    /** A shorter stretch does not show that a rate is held. */
    private static final double SHORTEST_SECONDS = 30;

    @Parameters(description = "A folder with all machines' files, at any depth.")
    private Path folder = Path.of("");

    /** One minute of all producers, and the release that ends it. */
    private record Row(Instant minute, List<Minute> parts, Histogram micros, FleetObserver.Minute seen) {
        long sum(ToLongFunction<Minute> figure) {
            return parts.stream().mapToLong(figure).sum();
        }

        long perSecond(ToLongFunction<Minute> figure) {
            return Math.round(sum(figure) / parts.getFirst().seconds());
        }

        double ackSeconds(double percentile) {
            return micros.getValueAtPercentile(percentile) / 1e6;
        }

        /** At the slowest node that served the release. */
        double lag(ToDoubleFunction<Lag> which) {
            return seen.lags().stream().mapToDouble(which).max().orElse(Double.POSITIVE_INFINITY);
        }

        double leastLag() {
            return seen.lags().stream().mapToDouble(Lag::whole).min().orElse(Double.POSITIVE_INFINITY);
        }

        boolean held() {
            return parts.getFirst().seconds() >= SHORTEST_SECONDS
                    && ackSeconds(99) <= LIMIT_SECONDS
                    && sum(Minute::backlog) <= perSecond(Minute::offered) * LIMIT_SECONDS;
        }

        double busiestProducer() {
            return parts.stream().mapToDouble(Minute::cores).max().orElseThrow();
        }
    }

    @Override
    public Integer call() throws IOException {
        RunFiles files = new RunFiles(folder);
        Observed observed = files.observer(Observed.class);
        List<Summary> summaries = files.producers(Summary.class);
        RunFiles.requireOneRun(observed.run(), summaries.stream().map(Summary::run));
        int minutes = summaries.stream()
                .mapToInt(summary -> summary.minutes().size())
                .max()
                .orElseThrow();
        List<Row> rows = IntStream.range(0, minutes)
                .mapToObj(number -> row(number, summaries, observed))
                .toList();
        System.out.println(table(rows));
        Figures figures = new Figures()
                .put("highest_held_per_s", highest(rows, Row::held))
                .put(
                        "highest_held_on_time_per_s",
                        highest(rows, row -> row.held() && row.lag(Lag::whole) <= LIMIT_SECONDS))
                .put("max_acknowledged_per_s", Math.round(most(rows, row -> row.perSecond(Minute::acknowledged))))
                .put("max_lag_s", most(rows, row -> row.lag(Lag::whole)))
                .put("lags_s", rows.stream().map(row -> row.lag(Lag::whole)).toList())
                .put("max_ack_p99_s", most(rows, row -> row.ackSeconds(99)))
                .put("max_backlog", Math.round(most(rows, row -> row.sum(Minute::backlog))))
                .put("max_look_up_p99_ms", most(rows, row -> row.seen.lookUpP99Millis()))
                .put("max_producer_cores", most(rows, Row::busiestProducer));
        List<Books> books = summaries.stream().map(Summary::books).toList();
        return new Reconciliation(observed.span(), summaries.getFirst().producers(), books, observed.published())
                .print(figures);
    }

    private static Row row(int number, List<Summary> summaries, Observed observed) {
        List<Minute> parts = summaries.stream()
                .filter(summary -> number < summary.minutes().size())
                .map(summary -> summary.minutes().get(number))
                .toList();
        Histogram micros = new Histogram(2);
        for (Minute part : parts) {
            try {
                micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(part.latency()), 0));
            } catch (DataFormatException e) {
                throw new Failure("a producer's histogram is damaged: " + e.getMessage());
            }
        }
        FleetObserver.Minute seen = number < observed.minutes().size()
                ? observed.minutes().get(number)
                : new FleetObserver.Minute(List.of(), 0, 0, 0, 0);
        return new Row(observed.span().minute(number), parts, micros, seen);
    }

    private static long highest(List<Row> rows, Predicate<Row> test) {
        return Math.round(most(rows, row -> test.test(row) ? row.perSecond(Minute::offered) : 0));
    }

    private static double most(List<Row> rows, ToDoubleFunction<Row> figure) {
        return rows.stream().mapToDouble(figure).max().orElse(0);
    }

    private static Table table(List<Row> rows) {
        Table table = new Table(List.of(
                "minute",
                "offered/s",
                "acked/s",
                "refused",
                "backlog",
                "ack p50/p99/max s",
                "held",
                "named s",
                "lag s",
                "missed",
                "look-up p50/p99 ms",
                "failed",
                "producer cores"));
        for (Row row : rows) {
            table.add(
                    row.minute,
                    row.perSecond(Minute::offered),
                    row.perSecond(Minute::acknowledged),
                    row.sum(Minute::refused),
                    row.sum(Minute::backlog),
                    "%.2f/%.2f/%.2f".formatted(row.ackSeconds(50), row.ackSeconds(99), row.ackSeconds(100)),
                    row.held() ? "yes" : "no",
                    "%.2f".formatted(row.lag(Lag::named)),
                    "%.2f-%.2f".formatted(row.leastLag(), row.lag(Lag::whole)),
                    row.seen.missed(),
                    "%.0f/%.0f".formatted(row.seen.lookUpP50Millis(), row.seen.lookUpP99Millis()),
                    row.seen.failedLookUps(),
                    "%.2f".formatted(row.busiestProducer()));
        }
        return table;
    }
}
