package hushcount.cli.replay;

import static hushcount.cli.replay.Replay.isPrivate;

import hushcount.cli.admin.SplitOption;
import hushcount.cli.api.Failure;
import hushcount.cli.api.Times;
import hushcount.cli.send.FileSource;
import hushcount.cli.send.LayoutOptions;
import hushcount.cli.send.Progress;
import hushcount.cli.send.RefusalOptions;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.RowRules;
import hushcount.cli.send.SendCommand;
import hushcount.cli.send.Totals;
import hushcount.cli.setup.CreationOptions;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.server.settings.Settings;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "replay",
        header = "Run past events through a throw-away cluster and write the releases.",
        description = "The events may come in any order, and each counts in its own minute. The caps and the noise are"
                + " real. Every replay draws new noise, so each one spends a fresh budget on the same listeners: to try"
                + " settings, use 'plan'. The exit codes are those of 'send'.",
        footer = {"", "Example:", "  hushcount replay plays.csv.gz --out releases --every 1h --format parquet"},
        sortOptions = false)
public final class ReplayCommand implements Callable<Integer> {
    private static final int MOST_DAYS = 3660;

    @CommandLine.Parameters(paramLabel = "FILE", arity = "1..*", description = "The files, or - for standard input.")
    List<Path> files = List.of();

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "A new or empty folder.")
    Path out = Path.of("");

    @Option(names = "--config", paramLabel = "FILE", description = "The settings, in TOML (default: the defaults).")
    @Nullable
    Path config;

    @Option(
            names = "--catalogue",
            paramLabel = "FILE",
            description = "Titles, artists and release dates, as 'admin catalogue store' takes them.")
    @Nullable
    Path catalogue;

    @Mixin
    SplitOption split = new SplitOption();

    @Option(names = "--format", paramLabel = "FORMAT", description = "ndjson (the default), json, csv or parquet.")
    RowFormat format = RowFormat.NDJSON;

    @Option(
            names = "--every",
            paramLabel = "TIME",
            description = "Write only the release that ends each such span, such as 1h or 1d (default: 1m).")
    Duration every = Duration.ofMinutes(1);

    @Option(
            names = "--from",
            paramLabel = "DAY",
            description = "The first UTC day (default: the first that lists a key).")
    @Nullable
    LocalDate from;

    @Option(names = "--to", paramLabel = "DAY", description = "The last UTC day (default: the last that lists a key).")
    @Nullable
    LocalDate to;

    @Option(
            names = "--test",
            description =
                    "Accept an epsilon above 20. The releases are then not private, and by default cover every day with events.")
    boolean test;

    @Mixin
    RefusalOptions refused = new RefusalOptions();

    @Mixin
    LayoutOptions layout = new LayoutOptions();

    @Option(names = "--json", description = "Print the totals as JSON.")
    boolean json;

    private final Totals totals = new Totals();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Settings settings = config == null ? Settings.DEFAULT : CreationOptions.readSettings(config);
        checkOptions(settings.privacy());
        List<FileSource> sources = files.stream().map(FileSource::new).toList();
        sources.forEach(FileSource::requireReadable);
        List<String> fields = settings.privacy().fields();
        RowRules rules = RowRules.fixed(layout, fields, true);
        try (Refusals refusals = refused.open(sources);
                Spool spool = new Spool(fields, refusals.needsRecords(), Spool.MEMORY_BYTES)) {
            Intake intake = new Intake(
                    spool::add,
                    totals,
                    refusals,
                    from == null ? Long.MIN_VALUE : midnightOf(from),
                    to == null ? Long.MAX_VALUE : midnightOf(to.plusDays(1)));
            intake.read(sources::forEach, rules);
            requireCreatable(out.normalize());
            DayChoice choice = new DayChoice(spool.finish(), number(from), number(to));
            Replay.Output output = new Replay.Output(out, format, (int) every.toMinutes());
            var records = catalogue == null ? null : new Replay.CatalogueFile(catalogue, split.query());
            Replay.Result result = new Replay(spool, choice, settings, records, output).run(totals, refusals);
            System.out.println(totals.reportBeside(intake.atOtherTimes(), json));
            writeManifest(result, settings.privacy());
            explain(result, spool.events(), settings.privacy());
        }
        return totals.of(Verdict.INVALID) > 0 ? SendCommand.SOME_INVALID : 0;
    }

    private void checkOptions(Parameters privacy) throws IOException {
        if (!test && !isPrivate(privacy)) {
            throw new Failure("privacy.epsilon above 20 protects nobody. If this is a test, add --test.");
        }
        if (privacy.needCatalogue() && catalogue == null) {
            throw Failure.misuse("the settings have a rollup with from_catalogue, so give --catalogue");
        }
        var _ = Times.spanMinutes(every);
        if (from != null && to != null && from.isAfter(to)) {
            throw Failure.misuse("--from is after --to");
        }
        if (Stream.of(from, to).anyMatch(day -> day != null && !Days.POSSIBLE.contains(day.toEpochDay()))
                || (from != null && to != null && to.toEpochDay() - from.toEpochDay() >= MOST_DAYS)) {
            throw Failure.misuse("--from and --to must lie within " + Days.POSSIBLE + ", and within ten years");
        }
        if (Files.isDirectory(out)) {
            try (Stream<Path> entries = Files.list(out)) {
                if (entries.findAny().isPresent()) {
                    throw new Failure(out + " is not empty. Two replays have different noise, and must not be mixed.");
                }
            }
        } else if (Files.exists(out)) {
            throw new Failure(out + " is not a folder");
        }
    }

    /** Fails early, but leaves no folder whose age would show how long the replay ran. */
    private static void requireCreatable(Path folder) throws IOException {
        if (!Files.exists(folder)) {
            Files.delete(Files.createDirectories(folder));
        }
    }

    private static long midnightOf(LocalDate day) {
        return Minutes.startMillis(Minutes.firstOf((int) day.toEpochDay()));
    }

    private static @Nullable Integer number(@Nullable LocalDate day) {
        return day == null ? null : (int) day.toEpochDay();
    }

    /** The manifest comes last, and so marks the folder as complete. It holds nothing exact. */
    private void writeManifest(Replay.Result result, Parameters privacy) throws IOException {
        ObjectNode manifest = Json.MAPPER.createObjectNode().put("private", isPrivate(privacy));
        manifest.putArray("days").addAll(result.privacyByDay());
        Files.write(Files.createDirectories(out).resolve("replay.json"), Json.write(manifest));
    }

    private void explain(Replay.Result result, long events, Parameters privacy) {
        List<Days> written = result.stretches().stream()
                .flatMap(stretch -> stretch.written().stream())
                .toList();
        Progress.note(
                written.isEmpty()
                        ? "Wrote no releases to " + out + ", only replay.json."
                        : "Wrote %s releases of %s to %s."
                                .formatted(
                                        Totals.grouped(written.stream()
                                                        .mapToLong(Days::minutes)
                                                        .sum()
                                                / every.toMinutes()),
                                        written.stream().map(Days::toString).collect(Collectors.joining(", ")),
                                        out));
        if (events == 0) {
            Progress.note("There is no valid event" + (from != null || to != null ? " on those days." : "."));
        } else if (!result.lastListsAKey()) {
            Progress.note("%s: that takes a count of about %s. 'hushcount plan' shows why."
                    .formatted(
                            written.isEmpty() ? "No day lists a key" : "The last release lists no key",
                            Totals.grouped(
                                    Calibration.of(CapChooser.firstDay(privacy)).threshold(0, Minutes.PER_DAY - 1))));
        }
        List<Days> run = result.stretches().stream().map(DayChoice.Stretch::run).toList();
        if (!written.equals(run) || run.size() > 1) {
            Progress.note(
                    "The replay ran "
                            + new Days(run.getFirst().first(), run.getLast().last())
                            + ". Days at its ends and gaps of over a week that list no key were left out, since they would give"
                            + " away that someone had an event. To get their empty releases, name the days with --from and --to.");
        }
        Progress.note(
                isPrivate(privacy)
                        ? ("This replay spends epsilon %s for each listener and day, on top of any other release of these"
                                        + " events. Every replay spends a fresh budget. The totals above are exact, and not private.")
                                .formatted(privacy.epsilon())
                        : "This was a test: the releases are not private.");
    }
}
