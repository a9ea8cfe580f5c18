package hushcount.bench.fleet;

import hushcount.bench.Figures;
import hushcount.cli.api.Connection;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Score;
import hushcount.generator.load.Sender;
import hushcount.generator.load.Share;
import hushcount.server.identity.Role;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;

/**
 * Tidewell's listeners at any rate, from one process, for the fault checker. It keeps counts of a sample of keys and no record of single
 * events, so it can be as heavy as the cluster bears.
 */
public final class BulkLoad implements AutoCloseable {
    /** A client has one batch in flight for each shard, so a lone one would limit the rate itself. */
    private static final int PRODUCERS = 4;

    static final Quirks ON_TIME = new Quirks(0, Quirks.USUAL.longestDelay(), 0, 0);

    /** Is told of each batch: when its first event was due, and when its last had a verdict. */
    public interface Waits {
        void note(long dueNanos, long answeredNanos);
    }

    public record Outcome(List<String> problems, Figures figures) {}

    private final Connection connection;
    private final Traffic traffic;
    private final Span span;
    private final Sample sample;
    private final Bookkeeper keeper;
    private final List<HushcountClient> clients = new ArrayList<>();
    private final LoadDriver driver;
    private Score reported;

    /**
     * @param scale the share of Tidewell's listeners and tracks
     * @param clockAhead how far the cluster's clock, which must run at the real pace, is ahead of this machine's
     */
    public BulkLoad(Path dir, List<Pace.Stage> schedule, double scale, Duration clockAhead, Waits waits)
            throws IOException, InterruptedException {
        connection = CommandLine.populateCommand(new Connection(), "--dir", dir.toString());
        for (int producer = 0; producer < PRODUCERS; producer++) {
            clients.add(Clients.connect(connection, Share.ALL.split(producer, PRODUCERS)));
        }
        Iterator<HushcountClient> unused = clients.iterator();
        Model model = new Model(Shape.TIDEWELL.scaled(scale), Instant.now().getEpochSecond());
        // Time enough to draw the sample.
        Instant begin = Instant.now().plusSeconds(3);
        Instant start = begin.plus(clockAhead);
        traffic = new Traffic(model, new Pace(schedule), ON_TIME, start.toEpochMilli());
        span = Span.covering(start, start.plus(traffic.pace().length()));
        sample = new Sample(traffic);
        keeper = new Bookkeeper(sample, span);
        driver = LoadDriver.start(
                traffic,
                Share.ALL,
                PRODUCERS,
                begin,
                () -> timed(keeper.around(new ClientSender(unused.next(), traffic.model())), clockAhead, waits));
        reported = driver.score();
    }

    /** Since the last call. */
    public String progress() {
        Score before = reported;
        reported = driver.score();
        return reported.since(before).describe();
    }

    /** Waits for a while. Tells whether all has been sent and answered, or the patience after the schedule has run out. */
    public boolean awaitEnd(Duration patience, Duration wait) {
        return driver.awaitUntil(driver.age().plus(wait))
                || driver.age().compareTo(traffic.pace().length().plus(patience)) > 0;
    }

    /** Holds the releases against the verdicts. The load's last minute must have ended. */
    public Outcome judge() throws IOException {
        Nodes nodes = new Nodes(connection, Role.ANALYST, 0);
        Published published = new Analyst(nodes, sample, span).readSpan();
        Figures figures = new Figures().put("offered", traffic.pace().events());
        Reconciliation books = new Reconciliation(span, 1, List.of(keeper.books()), published);
        books.addTo(figures);
        return new Outcome(books.problems(), figures);
    }

    @Override
    public void close() {
        giveUp();
    }

    /** Sends no more. What has no verdict by now stays in doubt. */
    public void giveUp() {
        driver.close();
        clients.forEach(HushcountClient::abort);
    }

    private static Sender timed(Sender sender, Duration clockAhead, Waits waits) {
        return new Sender() {
            private long dueMillis = Long.MAX_VALUE;

            @Override
            public void add(Event event) {
                dueMillis = Math.min(dueMillis, event.timeMillis());
                sender.add(event);
            }

            @Override
            public CompletableFuture<Verdicts> send() throws InterruptedException {
                Duration overdue = clockAhead.plusMillis(System.currentTimeMillis() - dueMillis);
                long dueNanos = System.nanoTime() - overdue.toNanos();
                dueMillis = Long.MAX_VALUE;
                return sender.send().whenComplete((_, _) -> waits.note(dueNanos, System.nanoTime()));
            }
        };
    }
}
