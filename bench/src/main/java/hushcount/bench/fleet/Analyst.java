package hushcount.bench.fleet;

import hushcount.bench.Latest;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Reads the sample in each release of a span, in order, and again at the end. For one thread. */
public final class Analyst {
    private static final Duration POLL_PAUSE = Duration.ofMillis(25);

    private final Nodes nodes;
    private final Sample sample;
    private final Span span;
    private final List<Release> releases = new ArrayList<>();
    private long reread;
    private long changed;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Release(long[] values, double[] stddevs) {
        double headStddev() {
            return roundUp(Math.sqrt(Arrays.stream(stddevs)
                    .limit(Sample.HEAD)
                    .map(each -> each * each)
                    .sum()));
        }
    }

    public Analyst(Nodes nodes, Sample sample, Span span) {
        this.nodes = nodes;
        this.sample = sample;
        this.span = span;
    }

    /** Waits until a minute is published. */
    public static void await(Nodes nodes, Instant minute) {
        Deadline deadline = Deadline.after(Nodes.PATIENCE);
        while (!Latest.hasReached(nodes.ask(Latest::ask), minute)) {
            if (deadline.passed()) {
                throw new Failure(minute + " was not published within " + Nodes.PATIENCE.toMinutes() + " minutes");
            }
            Deadline.sleep(POLL_PAUSE);
        }
    }

    /** Waits for each release and reads it, and then reads all again. Returns as many as could be read. */
    Published readSpan() {
        try {
            for (int number = 0; number < span.minutes(); number++) {
                await(nodes, span.minute(number));
                readNext();
            }
            readAllAgain();
        } catch (Failure unread) {
            System.err.println(unread.getMessage());
        }
        return published();
    }

    /** Reads the next release, which must be published. */
    public void readNext() {
        releases.add(read(releases.size()));
    }

    public void readAllAgain() {
        List<Release> second = IntStream.range(0, releases.size())
                .parallel()
                .mapToObj(this::read)
                .toList();
        for (int number = 0; number < releases.size(); number++) {
            long[] first = releases.get(number).values;
            long[] again = second.get(number).values;
            reread += first.length;
            changed += IntStream.range(0, first.length)
                    .filter(key -> first[key] != again[key])
                    .count();
        }
    }

    private Release read(int number) {
        List<Sample.Key> keys = span.checkpoints().contains(number) ? sample.keys() : sample.head();
        Map<String, Object> question = Map.of("minute", span.minute(number).toString(), "keys", keys);
        JsonNode rows =
                nodes.ask(api -> api.post("/v1/counts", question)).require().required("rows");
        return new Release(
                rows.valueStream()
                        .mapToLong(row -> row.required("count").asLong())
                        .toArray(),
                rows.valueStream()
                        .mapToDouble(row -> roundUp(row.required("stddev").asDouble()))
                        .toArray());
    }

    /** To a tenth, which keeps the run's file small. */
    private static double roundUp(double stddev) {
        return Math.ceil(10 * stddev) / 10;
    }

    public Published published() {
        List<Release> checkpoints = span.checkpoints().stream()
                .filter(number -> number < releases.size())
                .map(releases::get)
                .toList();
        return new Published(
                releases.stream()
                        .mapToLong(release ->
                                Arrays.stream(release.values).limit(Sample.HEAD).sum())
                        .toArray(),
                releases.stream().mapToDouble(Release::headStddev).toArray(),
                checkpoints.stream().map(Release::values).toList(),
                checkpoints.stream().map(Release::stddevs).toList(),
                reread,
                changed);
    }
}
