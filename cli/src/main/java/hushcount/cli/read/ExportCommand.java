package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.OutputName;
import hushcount.cli.api.StandardOutput;
import hushcount.cli.api.Times;
import hushcount.cli.api.WholeFile;
import hushcount.cli.kafka.Kafka;
import hushcount.cli.read.postgres.PostgresExport;
import hushcount.formats.output.RowFormat;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        header = "Write whole releases as NDJSON, CSV or Parquet, or to Kafka or PostgreSQL.",
        description = "A release holds every listed key's row. A file appears only once it is complete. Needs an"
                + " analyst token.",
        footer = {
            "",
            "Examples:",
            "  hushcount export region=US --out latest.csv",
            "  hushcount export --from 2026-03-06T00:00:00Z --follow --format parquet --out releases",
            "  hushcount export --key track --from 2026-03-01 --every 1d --since 1d --format csv --out days",
            "  hushcount export label=Harbour --per 1d --from 2026-03-02 --to 2026-03-08 --out week.parquet",
            "  hushcount export --kafka kafka1:9092 --topic releases --follow",
            "  hushcount export --to 'jdbc:postgresql://db/counts?user=hushcount' --label Harbour --follow"
        },
        sortOptions = false)
public final class ExportCommand implements Callable<Integer> {
    @Option(names = "--minute", paramLabel = "MINUTE", description = GetCommand.MINUTE)
    @Nullable
    String minute;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = Times.AsTyped.class,
            description = "Write every release from this time or date, each to a file in the folder --out.")
    @Nullable
    String fromText;

    @Option(
            names = "--to",
            paramLabel = "TIME|URL",
            converter = TimeOrUrl.class,
            description = "The last release of the range, or its last date (default: the latest). Or a URL that starts"
                    + " with jdbc:postgresql://, to keep tables in that database.")
    @Nullable
    String toText;

    @Option(
            names = "--label",
            paramLabel = "NAME",
            description = "In PostgreSQL, also keep each day of all this label's tracks, listed or not. Repeatable.")
    List<String> labels = List.of();

    @Option(
            names = "--every",
            paramLabel = "TIME",
            description = "Of a range, only the release that ends each such span: 1d gives daily totals.")
    @Nullable
    Duration every;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description =
                    "Add each row's change over this time within its day, such as 1h, and whether that period was delayed.")
    @Nullable
    String since;

    @Option(names = "--follow", description = "Wait for new releases and write them too, until --to or Ctrl-C.")
    boolean follow;

    @Option(
            names = "--out",
            paramLabel = "PATH",
            description =
                    "The file, compressed if it ends in .gz, or for a range the folder (default: standard output).")
    @Nullable
    Path out;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "ndjson, json, csv or parquet (default: the ending of --out, else ndjson).")
    @Nullable
    RowFormat format;

    @ArgGroup(exclusive = false, heading = "%nTo publish releases to Kafka, in place of --out:%n")
    @Nullable
    PublishOptions kafka;

    @ArgGroup(exclusive = false, heading = "%nFor every track of a label, artist or album, listed or not:%n")
    @Nullable
    PeriodExport periods;

    @Mixin
    KeyChoice keys = new KeyChoice();

    @Mixin
    Connection connection = new Connection();

    private @Nullable Instant from;
    private @Nullable Instant to;

    static final class TimeOrUrl implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return PostgresExport.isUrl(text) ? text : new Times.AsTyped().convert(text);
        }
    }

    @Override
    public Integer call() throws IOException {
        Api api = connection.api(Role.ANALYST);
        from = fromText == null ? null : Times.from(fromText);
        if (toText != null && PostgresExport.isUrl(toText)) {
            keepTables(api, toText);
            return 0;
        }
        if (!labels.isEmpty()) {
            throw Failure.misuse("--label needs --to jdbc:postgresql://HOST/DATABASE. To filter, write label=NAME.");
        }
        if (periods != null) {
            if (fromText == null
                    || follow
                    || Stream.of(minute, every, since, kafka).anyMatch(Objects::nonNull)) {
                throw Failure.misuse(
                        "--per needs --from, and takes no --minute, --every, --since, --follow or --kafka");
            }
            write(periods.rows(api, keys, fromText, toText, format()));
            return 0;
        }
        to = toText == null ? null : Times.through(toText, ZoneOffset.UTC);
        Download download = new Download(api, keys.question(), format());
        if (kafka != null) {
            publish(api, kafka);
        } else if (from != null || follow) {
            exportRange(api, download);
        } else if (to != null || every != null) {
            throw Failure.misuse((to != null ? "--to" : "--every") + " needs --from");
        } else {
            write(body -> download.since(since).copy(minute, body));
        }
        return 0;
    }

    private void write(WholeFile.Content rows) throws IOException {
        if (out == null) {
            rows.writeTo(StandardOutput.STREAM);
        } else {
            WholeFile.write(out, rows);
        }
    }

    private void exportRange(Api api, Download download) throws IOException {
        if (minute != null || out == null) {
            throw Failure.misuse("a range needs the folder --out, and takes no --minute");
        }
        int span = every == null ? 1 : Times.spanMinutes(every);
        Path folder = Files.createDirectories(out);
        SpanEnds ends = new SpanEnds(
                span, release -> ReleaseWalk.isLost(api, release), new SpanFiles(download, folder, span, since));
        run(api, new ReleaseWalk(api, first(api), ends));
        if (ends.written() == 0) {
            throw new Failure(
                    span == 1 ? "no minute of that range is published" : "no span of --every has ended in that range");
        }
    }

    private void publish(Api api, PublishOptions options) throws IOException {
        if (minute != null || every != null || since != null || out != null || format != null) {
            throw Failure.misuse("--kafka takes no --minute, --every, --since, --out or --format");
        }
        try (TopicSink sink = new TopicSink(api, keys.question(), options.load(), options.topic())) {
            Optional<Instant> next =
                    sink.nextRelease(options.resumeAt).filter(minute -> from == null || minute.isAfter(from));
            next.ifPresent(
                    minute -> System.err.println("Going on from " + minute + ", after the topic's last release."));
            next.ifPresent(sink::goOnFrom);
            run(api, new ReleaseWalk(api, next.orElseGet(() -> first(api)), sink));
        } catch (KafkaException e) {
            throw Kafka.failure(e);
        }
    }

    private void keepTables(Api api, String url) throws IOException {
        if (!keys.filters.isEmpty()
                || Stream.of(minute, every, since, out, format, kafka, periods, keys.search)
                        .anyMatch(Objects::nonNull)) {
            throw Failure.misuse("a database takes only --key, --label, --from and --follow."
                    + " To copy fewer keys, use a token with a scope.");
        }
        new PostgresExport(api, url, keys.key, labels, follow).run(from);
    }

    private Instant first(Api api) {
        while (from == null && follow && !ReleaseWalk.hasBegun(api)) {
            Deadline.sleep(Duration.ofSeconds(1));
        }
        return from == null ? ReleaseWalk.latest(api) : from.truncatedTo(ChronoUnit.MINUTES);
    }

    private void run(Api api, ReleaseWalk walk) throws IOException {
        if (follow) {
            walk.follow(Objects.requireNonNullElse(to, Instant.MAX));
            return;
        }
        Instant latest =
                to == null ? ReleaseWalk.latest(api) : ReleaseWalk.latestUpTo(api, to.truncatedTo(ChronoUnit.MINUTES));
        if (to != null && to.truncatedTo(ChronoUnit.MINUTES).isAfter(latest)) {
            throw new Failure("the latest release is " + latest + ", before --to. Add --follow to wait for the rest.");
        }
        walk.through(Objects.requireNonNullElse(to, latest));
    }

    private RowFormat format() {
        if (format != null || out == null) {
            return Objects.requireNonNullElse(format, RowFormat.NDJSON);
        }
        // A range goes into a folder, which may have any name.
        return from != null || follow
                ? new OutputName(out).knownFormat(RowFormat.values()).orElse(RowFormat.NDJSON)
                : new OutputName(out).format(RowFormat.NDJSON);
    }
}
