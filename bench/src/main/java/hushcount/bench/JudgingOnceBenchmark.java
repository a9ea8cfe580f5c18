package hushcount.bench;

import hushcount.formats.Minutes;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.SelfSetting;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.protocol.Request;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.settings.Settings;
import hushcount.server.store.Directories;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One shard's whole day through both ledgers, which take turns entry by entry on one thread. Its processor time includes the
 * kernel's. Raft, TLS and the outbox are left out of both, and so are the snapshots of the ledger that judges twice.
 */
@Command(
        name = "judging-once",
        description = "A day's processor time over a shard's three copies, judging once and twice.")
final class JudgingOnceBenchmark implements Callable<Integer>, Request.Reply {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int DAY = 20_517;
    private static final int MINUTES_A_SNAPSHOT = 2;

    enum Kind {
        /** Under the caps that the defaults set themselves to for these listeners. */
        TIDEWELL(Shape.TIDEWELL, new Caps(8700, 16, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS)),
        ORDINARY(Shape.REALISTIC, Caps.DEFAULT);

        @SuppressWarnings("ImmutableEnumChecker") // A record of numbers.
        final Shape shape;

        @SuppressWarnings("ImmutableEnumChecker") // The same.
        final Caps caps;

        Kind(Shape shape, Caps caps) {
            this.shape = shape;
            this.caps = caps;
        }
    }

    @Option(names = "--kind", description = "The listeners: ${COMPLETION-CANDIDATES}.")
    private Kind kind = Kind.TIDEWELL;

    @Option(names = "--events", description = "Events in the day, roughly.")
    private long events = 50_000_000;

    @Option(names = "--entry", description = "The most events in an entry.")
    private int eventsAnEntry = 5000;

    private final Genesis genesis = Genesis.create(List.of(), Settings.DEFAULT, List.of(), null);
    private long countedOnce;
    private long countedTwice;
    private long nanosOfOneJudge;
    private long bytesLoggedTwice;

    @Override
    public Integer call() throws IOException {
        DayOfPlays traffic = DayOfPlays.generate(kind.shape, 1, Integer.MAX_VALUE, events);
        Origin.Shard shard = new Origin.Shard(1, HashRange.ALL);
        Origin origin = new Origin(Minutes.firstOf(DAY), 0, List.of(shard));
        Path folder = Files.createTempDirectory("hushcount-bench-");
        try (var once = new ThreeCopies(genesis, origin, folder);
                Ledger twice = Ledger.empty(genesis, LedgerBenchmark.SCRATCH, origin, shard)) {
            play(traffic, once, twice).print();
        } finally {
            Directories.deleteTree(folder);
        }
        return 0;
    }

    private Figures play(DayOfPlays traffic, ThreeCopies once, Ledger twice) {
        Calibration calibration = Calibration.of(Parameters.DEFAULT.withCaps(kind.caps));
        List<DayRules> news =
                List.of(new DayRules(DAY, calibration, Duration.ofHours(1).toMillis(), 0));
        SplittableRandom ids = new SplittableRandom(2);
        double judged = 0;
        for (int minute = 0; minute < traffic.byMinute().size(); minute++) {
            long[] plays = traffic.byMinute().get(minute);
            for (int from = 0; from < plays.length; from += eventsAnEntry) {
                long millis = Minutes.startMillis(Minutes.firstOf(DAY) + minute) + Minutes.MILLIS * from / plays.length;
                EventBatch batch =
                        DayOfPlays.batch(plays, from, Math.min(plays.length, from + eventsAnEntry), millis, ids);
                once.submit(new Request(news, millis, 0, 1, List.of(batch), this));
                judgeTwice(twice, new Entry(news, millis, 0, List.of(batch)));
                news = List.of();
            }
            judged += plays.length;
            if (minute % MINUTES_A_SNAPSHOT == 0) {
                once.takeSnapshots();
            }
        }
        double nanosTwice = 2.0 * nanosOfOneJudge;
        return new Figures()
                .put("listeners", traffic.listeners())
                .put("events", (long) judged)
                .put("counted_share_once", countedOnce / judged)
                .put("counted_share_twice", countedTwice / judged)
                .put("leader_ns", once.leader.nanos / judged)
                .put("warm_follower_ns", once.warm.nanos / judged)
                .put("cold_follower_ns", once.cold.nanos / judged)
                .put("twice_ns", nanosTwice / judged)
                .put("ratio_cold", (once.leader.nanos + 2 * once.cold.nanos) / nanosTwice)
                .put("ratio_warm", (once.leader.nanos + 2 * once.warm.nanos) / nanosTwice)
                .put("logged_bytes_once", once.loggedBytes / judged)
                .put("logged_bytes_twice", bytesLoggedTwice / judged)
                .put("memory_each_once", once.leader.judging.slotBytes() / traffic.listeners())
                .put("memory_each_twice", 2 * twice.listenerBytes() / traffic.listeners());
    }

    /** Two copies do this, so it counts double. */
    private void judgeTwice(Ledger twice, Entry entry) {
        byte[] bytes = entry.encode();
        bytesLoggedTwice += bytes.length;
        long start = THREADS.getCurrentThreadCpuTime();
        Verdicts verdicts = twice.apply(Entry.decode(bytes)).verdicts().getFirst();
        while (twice.tidy()) {}
        nanosOfOneJudge += THREADS.getCurrentThreadCpuTime() - start;
        countedTwice += verdicts.count(Verdict.COUNTED);
    }

    @Override
    public void committed(List<Verdicts> verdicts, long judgedMillis) {
        countedOnce += verdicts.getFirst().count(Verdict.COUNTED);
    }

    @Override
    public void failed() {
        throw new IllegalStateException("no proposal is lost here");
    }
}
