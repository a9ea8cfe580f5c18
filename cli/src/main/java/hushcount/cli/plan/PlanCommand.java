package hushcount.cli.plan;

import static java.util.Objects.requireNonNullElse;

import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import hushcount.cli.send.FileSource;
import hushcount.cli.send.LayoutOptions;
import hushcount.cli.send.Progress;
import hushcount.cli.send.RefusalSamples;
import hushcount.cli.send.RowRules;
import hushcount.cli.send.SendCommand;
import hushcount.cli.send.Totals;
import hushcount.cli.setup.CreationOptions;
import hushcount.formats.Json;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "plan",
        header = "See what a budget would give and cost, and get caps that suit your traffic.",
        description = "Simulates a day under two dozen sets of caps, from a sample of your events or a description of"
                + " the traffic. It needs no cluster and publishes nothing. What it prints about real events is not"
                + " private.",
        footer = {
            "",
            "Examples:",
            "  hushcount plan --listeners 5M --events-per-listener 30 --epsilon 1 --out plan.html",
            "  hushcount plan sample.csv.gz --listeners 40M --write-config settings.toml"
        },
        sortOptions = false)
public final class PlanCommand implements Callable<Integer> {
    private static final double MOST_LISTENERS = 2e9;

    @CommandLine.Parameters(
            paramLabel = "FILE",
            arity = "0..*",
            description = "A whole UTC day of some of your listeners, as for 'send'. Ids of events are not needed.")
    List<Path> files = List.of();

    @Option(names = "--config", paramLabel = "FILE", description = "The current settings (default: the defaults).")
    @Nullable
    Path config;

    @Option(
            names = "--epsilon",
            paramLabel = "E",
            description = "Each listener's daily budget, in place of the settings'.")
    @Nullable
    Double epsilon;

    @Option(names = "--delta", paramLabel = "D", description = "The same for delta.")
    @Nullable
    Double delta;

    @Option(
            names = "--listeners",
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description = "All your listeners of a day, such as 5M (default: those in FILE, else 40M).")
    @Nullable
    Double listeners;

    @Option(
            names = "--shape",
            paramLabel = "NAME",
            converter = Amounts.ShapeName.class,
            description = "Without FILE, their habits: a shape of 'generate' (default: realistic).")
    @Nullable
    Shape shape;

    @Option(
            names = "--events-per-listener",
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description = "Without FILE, their mean events a day, from 10 to 10k (default: the shape's).")
    @Nullable
    Double eventsPerListener;

    @Option(names = "--regions", paramLabel = "N", description = "Without FILE, how many regions they live in.")
    @Nullable
    Integer regions;

    @Option(
            names = "--sample",
            paramLabel = "N",
            converter = Amounts.Quantity.class,
            description = "The most events to simulate, from 10k to 200M (default: 6M). Time and memory follow it.")
    double sampleEvents = 6e6;

    @Option(names = "--out", paramLabel = "FILE", description = "Also write a page with plots, such as plan.html.")
    @Nullable
    Path out;

    @Option(
            names = "--write-config",
            paramLabel = "FILE",
            description = "Write the settings with the recommended caps.")
    @Nullable
    Path writeConfig;

    @Option(names = "--json", description = "Print the figures as JSON.")
    boolean json;

    @CommandLine.ArgGroup(
            exclusive = false,
            heading = "%nTo get shares and caps for hourly and daily rollups instead:%n")
    @Nullable
    QuestionOptions asked;

    @Mixin
    CostOptions machines = new CostOptions();

    @Mixin
    LayoutOptions layout = new LayoutOptions();

    private long invalid;

    /** Only tests replace it: whoever knows a seed can take the noise off. */
    Supplier<RandomGenerator> tableNoise = SecureRandom::new;

    @Override
    public Integer call() throws IOException {
        Settings settings = config == null ? Settings.DEFAULT : CreationOptions.readSettings(config);
        Parameters given = withBudget(settings.privacy());
        if (listeners != null && (listeners < 1 || listeners > MOST_LISTENERS)) {
            throw Failure.misuse("--listeners must be from 1 to 2000M");
        }
        if (sampleEvents < 1e4 || sampleEvents > 2e8) {
            throw Failure.misuse("--sample must be from 10k to 200M");
        }
        machines.check();
        requireNoInput(out);
        requireNoInput(writeConfig);
        if (asked != null) {
            answer(asked, given, settings);
            return invalid > 0 ? SendCommand.SOME_INVALID : 0;
        }
        Audience audience = files.isEmpty()
                ? Audience.generated(describedShape(), (int) sampleEvents)
                : read(given, new EventSample(given, (int) sampleEvents, new RefusalSamples("")));
        AtomicReference<Double> done = new AtomicReference<>(0.0);
        Report report;
        try (Progress _ = new Progress(() -> Progress.bar(requireNonNullElse(done.get(), 0.0)) + "  trying caps")) {
            report = Report.of(Advice.search(audience, given, done::set), settings, machines, !files.isEmpty());
        }
        print(report);
        String recommended = save(report.advice().recommended().forecast().parameters(), settings);
        if (out != null) {
            Files.writeString(out, new Page(report, recommended).html());
        }
        return invalid > 0 ? SendCommand.SOME_INVALID : 0;
    }

    private void answer(QuestionOptions options, Parameters given, Settings settings) throws IOException {
        if (out != null) {
            throw Failure.misuse("--ask draws no plots, and takes no --out");
        }
        Audience audience;
        boolean writesRealTables = !files.isEmpty() && writeConfig != null && options.tablesIn(given) > 0;
        KeptTables tables = KeptTables.EXACT;
        if (files.isEmpty()) {
            if (options.catalogue != null) {
                throw Failure.misuse("--catalogue needs a FILE of events: simulated listeners have their own tracks");
            }
            Shape habits = describedShape();
            audience = Audience.generated(
                    new GeneratedRollups(new Model(habits, 1), options.keysIn(given)), habits, (int) sampleEvents);
        } else {
            EventSample sample = new EventSample(options.ofRows(given), (int) sampleEvents, new RefusalSamples(""));
            audience = read(given, sample);
            options.catalogueWarning().ifPresent(Progress::note);
            if (writesRealTables) {
                tables = new PrivateTables(sample, allListeners(), given, options.tablesIn(given), tableNoise.get());
            }
        }
        Proposal proposal = options.measureOnly
                ? Proposal.measure(audience, given, options.questions, tables)
                : Proposal.search(
                        audience, given, options.questions, settings.watch().share(), tables);
        ProposalReport report = new ProposalReport(proposal, audience, options.measureOnly);
        System.out.println(json ? Json.MAPPER.writeValueAsString(report.json()) : report.text());
        if (!files.isEmpty()) {
            (json ? System.err : System.out).println(Report.NOT_PRIVATE);
        }
        if (writesRealTables) {
            Progress.note(
                    "The kept shares in %s have noise. Using them costs the sampled listeners epsilon %s and delta %s, once. That does not cover the choice of caps."
                            .formatted(writeConfig, given.epsilon(), given.delta()));
        }
        save(report.proposal().parameters(), settings);
    }

    /** Returns the settings with these parameters, and writes them if that was asked for. */
    private String save(Parameters parameters, Settings settings) throws IOException {
        String recommended = SettingsToml.format(new Settings(
                parameters,
                settings.lateness(),
                settings.earliness(),
                settings.retentionDays(),
                settings.cellSize(),
                settings.watch()));
        if (writeConfig != null) {
            Files.writeString(writeConfig, recommended);
        }
        return recommended;
    }

    private void print(Report report) {
        if (json) {
            System.out.println(Json.MAPPER.writeValueAsString(report.json()));
        } else {
            System.out.println(report.subject() + "\n\n" + report.table() + "\n");
            report.findings().forEach(System.out::println);
            if (out == null && writeConfig == null) {
                Progress.note("--out plan.html draws plots, and --write-config FILE saves the recommended settings.");
            }
        }
        if (report.fromRealEvents()) {
            (json ? System.err : System.out).println(Report.NOT_PRIVATE);
        }
    }

    private void requireNoInput(@Nullable Path output) throws IOException {
        for (Path file : Stream.concat(files.stream(), Stream.ofNullable(asked == null ? null : asked.catalogue))
                .toList()) {
            if (output != null && Files.exists(output) && Files.exists(file) && Files.isSameFile(output, file)) {
                throw new Failure(output + " is an input file, and would be overwritten");
            }
        }
    }

    private Parameters withBudget(Parameters base) {
        return new Parameters(
                requireNonNullElse(epsilon, base.epsilon()),
                requireNonNullElse(delta, base.delta()),
                base.lookups(),
                base.caps(),
                base.keys(),
                base.estimation());
    }

    private Shape describedShape() {
        Shape base = requireNonNullElse(shape, Shape.REALISTIC);
        if (eventsPerListener != null && (eventsPerListener < 10 || eventsPerListener > 10_000)) {
            throw Failure.misuse(
                    "--events-per-listener must be from 10 to 10k. For other traffic, give a sample of events.");
        }
        if (regions != null && (regions < 1 || regions > Shape.REALISTIC.regions())) {
            throw Failure.misuse("--regions must be from 1 to " + Shape.REALISTIC.regions());
        }
        return base.withListeners(listeners == null ? base.listeners() : (int) Math.round(listeners))
                .withEventsPerListener(requireNonNullElse(eventsPerListener, base.eventsPerListener()))
                .withRegions(requireNonNullElse(regions, base.regions()));
    }

    private Audience read(Parameters given, EventSample sample) {
        if (shape != null || eventsPerListener != null || regions != null) {
            throw Failure.misuse("--shape, --events-per-listener and --regions describe traffic in place of a file");
        }
        List<FileSource> sources = files.stream().map(FileSource::new).toList();
        sources.forEach(FileSource::requireReadable);
        try (Progress _ = new Progress(() -> Totals.grouped(sample.read()) + " records read")) {
            RowRules rules = RowRules.fixed(layout, given.fields(), false);
            sources.forEach(source -> source.sendTo(sample, rules));
        }
        invalid = sample.invalid();
        if (invalid > 0) {
            Progress.note("%s of %s records are invalid, and were left out."
                    .formatted(Totals.grouped(invalid), Totals.grouped(sample.read())));
        }
        return sample.busiestDay(allListeners());
    }

    private @Nullable Long allListeners() {
        return listeners == null ? null : Math.round(listeners);
    }
}
