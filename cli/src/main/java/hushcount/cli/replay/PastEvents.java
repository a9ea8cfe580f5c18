package hushcount.cli.replay;

import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.send.Destination;
import hushcount.cli.send.FileSource;
import hushcount.cli.send.Progress;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.RowRules;
import hushcount.cli.send.Totals;
import hushcount.cli.send.Uploader;
import hushcount.client.HushcountClient;
import hushcount.formats.Minutes;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.Settings;
import hushcount.wire.Verdict;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The input of an import, sorted by minute, and the means to count its days on a throw-away node. */
public final class PastEvents implements Closeable {
    private final Settings settings;
    private final Genesis genesis;
    private final Totals totals;
    private final Refusals refusals;
    private final Spool spool;
    private final DayDigests digests;
    private DayEvidence evidence = new DayEvidence();
    private long leftOut;

    /** Hands over its files one at a time. */
    public interface Input {
        void forEach(Consumer<FileSource> reader) throws IOException;
    }

    /** What the caller does with the throw-away node. */
    public interface Steps {
        /** Before its first plan. It waits for an operator's {@code begin}. */
        void begin(LocalCluster standIn) throws IOException;

        /** Once a day's last minute is published there. */
        void take(LocalCluster standIn, LocalDate day) throws IOException;
    }

    /** @param genesis of the cluster that is to take the days */
    public PastEvents(Settings settings, Genesis genesis, Totals totals, Refusals refusals) throws IOException {
        this.settings = settings;
        this.genesis = genesis;
        this.totals = totals;
        this.refusals = refusals;
        spool = new Spool(settings.privacy().fields(), refusals.needsRecords(), Spool.MEMORY_BYTES);
        digests = new DayDigests(genesis.eventKey());
    }

    /** Keeps the events from one day's midnight on, up to a time. */
    public void read(Input sources, RowRules rules, LocalDate from, Instant end) throws IOException {
        long firstMillis = Minutes.startMillis(Minutes.firstOf((int) from.toEpochDay()));
        Intake intake = new Intake(
                row -> {
                    spool.add(row);
                    digests.add(row);
                },
                totals,
                refusals,
                firstMillis,
                end.toEpochMilli());
        intake.read(sources, rules);
        var _ = spool.finish();
        leftOut = intake.atOtherTimes();
        evidence = intake.evidence();
    }

    /** Those that have invalid records and no valid one. */
    public List<String> filesWithoutEvents() {
        return evidence.filesWithoutEvents();
    }

    /** Why the input may lack much of the day, if it may. */
    public Optional<String> doubtAbout(LocalDate day) {
        return evidence.doubtAbout((int) day.toEpochDay(), eventsOf(day));
    }

    public long leftOut() {
        return leftOut;
    }

    public long eventsOf(LocalDate day) {
        return spool.minutesOf(only(day)).stream()
                .mapToLong(minute -> minute.events)
                .sum();
    }

    public String digestOf(LocalDate day) {
        return digests.of((int) day.toEpochDay());
    }

    /** Counts days that follow each other, each under the plan that the one before gives it. */
    public void count(List<LocalDate> days, Steps steps) throws IOException, InterruptedException {
        long events = days.stream().mapToLong(this::eventsOf).sum();
        long readBefore = totals.read();
        try (ReplayCluster cluster = ReplayCluster.standingInFor(
                        genesis, settings, only(days.getFirst()).first(), events);
                Progress _ =
                        new Progress(() -> Progress.bar((double) (totals.read() - readBefore) / Math.max(1, events))
                                + "  " + Totals.grouped(totals.read() - readBefore) + " events counted")) {
            steps.begin(cluster.local());
            cluster.awaitFirstPlan();
            HushcountClient client = cluster.local().client().oneOff().connect();
            try {
                Destination uploader = new Uploader(client, totals, refusals);
                for (LocalDate day : days) {
                    cluster.complete(List.of(() -> {
                        cluster.feed(spool, only(day), uploader);
                        requireAllJudged(day);
                        int last = only(day).lastMinute();
                        cluster.follow(last, last, _ -> {});
                        steps.take(cluster.local(), day);
                    }));
                }
            } finally {
                client.abort();
            }
        }
    }

    /** A day that is imported cannot be mended, so it must lack no event for any reason but the caps. */
    private void requireAllJudged(LocalDate day) {
        if (totals.unanswered() + totals.of(Verdict.LATE) + totals.of(Verdict.EARLY) > 0) {
            throw new Failure("some events of " + day + " were not counted, so it was not imported. Report this bug.");
        }
    }

    private static Days only(LocalDate day) {
        return new Days((int) day.toEpochDay(), (int) day.toEpochDay());
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }
}
