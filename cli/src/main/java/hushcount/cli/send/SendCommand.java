package hushcount.cli.send;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.kafka.Kafka;
import hushcount.cli.kafka.registry.RegistryRecords;
import hushcount.cli.kafka.registry.SchemaRegistry;
import hushcount.client.HushcountClient;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.wire.Verdict;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "send",
        header = "Send events, and retry until each has a verdict.",
        description =
                "Reads NDJSON, a JSON array or CSV with a header, plain or gzipped, or Parquet. An event has event_id, user,"
                        + " time and the key's fields. Sending a file again counts nothing twice: what was counted comes back"
                        + " as a duplicate, or as late once its day's ids are erased. Needs an ingest token.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:Every event has a verdict. Some may be early or capped.",
            "1:Some of the input was not read or got no verdict, or over 1%% was late.",
            "3:Every event has a verdict, but some are invalid, or up to 1%% late."
        },
        footer = {
            "",
            "Examples:",
            "  hushcount send --dir local --refused refused.ndjson plays.csv.gz",
            "  hushcount send --kafka kafka1:9092 --topic plays --field user=listener.id --dry-run"
        },
        sortOptions = false)
public final class SendCommand implements Callable<Integer> {
    public static final int SOME_INVALID = 3;

    /** A few stragglers are usual. More mean that a source was cut off for too long. */
    private static final double MOST_LATE_SHARE = 0.01;

    @Parameters(paramLabel = "FILE", arity = "0..*", description = "The files, or - for standard input.")
    List<Path> files = List.of();

    @Mixin
    RefusalOptions refused = new RefusalOptions();

    @Mixin
    LayoutOptions layoutOptions = new LayoutOptions();

    @Option(
            names = "--give-up-after",
            paramLabel = "TIME",
            description = "Stop retrying an event after this long, such as 5m (default: never).")
    @Nullable
    Duration deadline;

    @Option(names = "--dry-run", description = "Send nothing, and print each event as it was understood.")
    boolean dryRun;

    @Option(names = "--json", description = "Print the totals as JSON.")
    boolean json;

    @ArgGroup(exclusive = false, heading = "%nTo read events from Kafka, in place of files:%n")
    @Nullable
    TopicOptions topic;

    @Mixin
    Connection connection = new Connection();

    private final Totals totals = new Totals();
    private boolean printed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (files.isEmpty() == (topic == null)) {
            throw Failure.misuse("give either files (- is standard input), or --kafka and --topic");
        }
        try {
            return topic == null ? sendFiles() : sendTopic(topic);
        } catch (KafkaException e) {
            throw Kafka.failure(e);
        }
    }

    private int sendFiles() throws IOException, InterruptedException {
        List<FileSource> sources = files.stream().map(FileSource::new).toList();
        sources.forEach(FileSource::requireReadable);
        HushcountClient.Builder settings = connection.client().deadline(deadline);
        try (HushcountClient client = (dryRun || sources.stream().noneMatch(FileSource::mayBeEndless)
                                ? settings.oneOff()
                                : settings)
                        .connect();
                Refusals refusals = refused.open(sources)) {
            RowRules rules = rules(client, true);
            return send(destination -> sendAll(sources, destination, rules, client), client, refusals);
        }
    }

    /** A pipe that is left before its end may have had more to come. */
    private static void sendAll(
            List<FileSource> sources, Destination destination, RowRules rules, HushcountClient client) {
        try {
            sources.forEach(source -> source.sendTo(destination, rules));
        } catch (RuntimeException e) {
            client.noteFailure();
            throw e;
        }
    }

    private int sendTopic(TopicOptions options) throws IOException, InterruptedException {
        if (deadline != null || layoutOptions.format != null) {
            throw Failure.misuse(
                    "--kafka takes no --give-up-after or --input-format: each record tells its format, and none is given up");
        }
        if (options.refusedTopic != null && (refused.file != null || options.refusedTopic.equals(options.topic()))) {
            throw Failure.misuse("--refused-topic must differ from --topic, and takes the place of --refused");
        }
        if (options.idsFromOffsets && layoutOptions.idsFromContent) {
            throw Failure.misuse("choose --ids-from-offsets or --ids-from-content");
        }
        Kafka kafka = options.load();
        try (HushcountClient client = connection.client().oneOff().connect();
                Refusals refusals = refusalsOf(options, kafka)) {
            ConsumerGroup group = group(options, kafka);
            System.err.println("Reading " + options.topic() + " in the consumer group " + group.name() + ".");
            TopicRecords records = new TopicRecords(
                    new RecordReader.Rules(
                            rules(client, !options.idsFromOffsets),
                            registry(options, kafka),
                            options.idsFromOffsets,
                            refusals.excusesLosses()),
                    !dryRun);
            Mark mark = new Mark(
                    Mark.digest(List.of(layoutOptions.meaning(), options.idsFromOffsets, options.registry != null)));
            TopicSource source = new TopicSource(
                    kafka, connection.api(Role.INGEST), group, mark, options, records, refusals, client::readFrom);
            try (Closeable _ =
                    options.metrics == null ? null : TopicMetrics.serve(options.metrics, totals, source, connection)) {
                return send(source, client, refusals);
            }
        }
    }

    private Refusals refusalsOf(TopicOptions options, Kafka kafka) throws IOException {
        if (dryRun || refused.file != null) {
            return refused.open(List.of());
        }
        return options.refusedTopic == null
                ? new LostRecords(LostRecords.FILE)
                : new RefusalTopic(kafka, options.refusedTopic);
    }

    private RowRules rules(HushcountClient client, boolean readIds) throws IOException {
        layoutOptions
                .describeUnneeded(client.fields())
                .ifPresent(note -> System.err.println(note + ". It is read if the cluster comes to need it."));
        Api api = connection.api(Role.INGEST);
        DayFields days = new DayFields(() -> DayFields.ask(api), deadline);
        return new RowRules(layoutOptions, readIds, client::fields, days::of);
    }

    private static @Nullable RegistryRecords registry(TopicOptions options, Kafka kafka) throws IOException {
        return options.registry == null
                ? null
                : new RegistryRecords(new SchemaRegistry(
                        options.registry,
                        kafka.property("basic.auth.user.info", ""),
                        options.registryAuthority,
                        Progress::note));
    }

    private ConsumerGroup group(TopicOptions options, Kafka kafka) throws IOException {
        String chosen = options.group != null ? options.group : kafka.property("group.id", "");
        if (!chosen.isEmpty()) {
            return new ConsumerGroup(chosen);
        }
        String cluster = connection
                .api(Role.INGEST)
                .read("/v1/ingest/cluster")
                .require()
                .required("cluster")
                .asString();
        return ConsumerGroup.byDefault(cluster, layoutOptions.conditions);
    }

    private int send(Source source, HushcountClient client, Refusals refusals) throws IOException {
        try (NodeWatch _ = new NodeWatch(connection.api(Role.INGEST))) {
            long unusable = dryRun
                    ? rehearse(source, new DryRun(refusals))
                    : upload(source, new Uploader(client, totals, refusals));
            return unusable > 0 ? SOME_INVALID : 0;
        }
    }

    private long rehearse(Source source, DryRun rehearsal) throws IOException {
        read(source, rehearsal);
        System.err.println(rehearsal.summary());
        TimeAdvice.ask(connection.api(Role.INGEST)).ifPresent(rehearsal::warnOfTimes);
        return rehearsal.invalid();
    }

    private long upload(Source source, Uploader uploader) throws IOException {
        // An endless input ends with Ctrl-C, and deserves its totals too.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            source.stop();
            printTotals();
        }));
        try (Progress _ = Progress.of(totals)) {
            read(source, uploader);
        } finally {
            printTotals();
        }
        advise(Verdict.LATE, TimeAdvice::onLate);
        advise(Verdict.EARLY, TimeAdvice::onEarly);
        if (totals.unanswered() > 0) {
            throw new Failure(Totals.grouped(totals.unanswered()) + " events got no verdict. Send the input again.");
        }
        if (totals.deleted() > 0) {
            throw new Failure("Kafka deleted " + Totals.grouped(totals.deleted()) + " records before they were read.");
        }
        if (totals.of(Verdict.LATE) > MOST_LATE_SHARE * (totals.acknowledged() + totals.refused())) {
            throw new Failure("over 1 in 100 events were late, so the figures of their time lack them.");
        }
        return totals.of(Verdict.INVALID) + totals.of(Verdict.LATE);
    }

    private void advise(Verdict verdict, Function<TimeAdvice, String> words) throws IOException {
        long events = totals.of(verdict);
        if (events > 0) {
            String subject = events == 1 ? "1 event was " : Totals.grouped(events) + " events were ";
            TimeAdvice.ask(connection.api(Role.INGEST))
                    .map(words)
                    .ifPresent(advice -> System.err.println(subject + verdict.status() + ". " + advice));
        }
    }

    /** What came before an unreadable part is still seen through. */
    private static void read(Source source, Destination destination) throws IOException {
        try {
            source.sendTo(destination);
        } finally {
            destination.flush().join();
        }
    }

    private synchronized void printTotals() {
        if (!printed) {
            printed = true;
            System.out.println(json ? Json.MAPPER.writeValueAsString(totals.byStatus()) : totals.table());
        }
    }
}
