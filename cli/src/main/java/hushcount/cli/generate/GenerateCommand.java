package hushcount.cli.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.api.OutputName;
import hushcount.cli.api.StandardOutput;
import hushcount.client.HushcountClient;
import hushcount.generator.CatalogueLines;
import hushcount.generator.Event;
import hushcount.generator.EventLines;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Share;
import hushcount.generator.load.Tally;
import java.io.BufferedOutputStream;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "generate",
        header = "Make synthetic listeners' events, for a file or a cluster.",
        description =
                "Without --out it sends to a cluster at the set rate, however slowly the cluster answers, and ends"
                        + " with a summary in JSON. Ctrl-C ends it early.",
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {
            "",
            "Examples:",
            "  hushcount generate --out day.ndjson",
            "  hushcount generate --dir cluster --rate 50k --duration 5m",
            "  hushcount generate --dir cluster --schedule 1.5M:5m,4.5M:5m --producer 0/200"
        })
public final class GenerateCommand implements Callable<Integer> {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final double CATALOGUE_LINE_BYTES = 85;

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    CommandSpec spec;

    @Option(
            names = "--out",
            order = 1,
            paramLabel = "FILE",
            description = "Write a file, at full speed; - is standard output. A name ending in .gz is compressed.")
    @Nullable
    Path out;

    @Option(
            names = "--format",
            order = 2,
            paramLabel = "FORMAT",
            description = "ndjson or csv (default: by the file's name, else ndjson).")
    EventLines.@Nullable Format format;

    @Option(
            names = "--catalogue-out",
            order = 3,
            paramLabel = "FILE",
            description = "Write the tracks' artists, albums, labels and times of release as CSV, and send nothing."
                    + " For the shapes fans, tidewell-fans and global.")
    @Nullable
    Path catalogueOut;

    @Mixin
    TrafficOptions options = new TrafficOptions();

    @Option(
            names = "--producer",
            order = 40,
            paramLabel = "I/N",
            converter = Amounts.Producer.class,
            description = "Make only part I of N, counted from 0. Give all producers the same other options.")
    Share share = Share.ALL;

    @Option(
            names = "--tally",
            order = 41,
            paramLabel = "FILE",
            description = "Write how many events the cluster acknowledged for a sample of keys, by minute, as CSV.")
    @Nullable
    Path tally;

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (out == null && format != null) {
            throw Failure.misuse("--format is for a file: add --out FILE, or --out - for standard output");
        }
        if (out == null && catalogueOut == null) {
            send();
            return ExitCode.OK;
        }
        if (tally != null) {
            throw Failure.misuse("--tally counts a cluster's acknowledgements, so it cannot go with "
                    + (out != null ? "--out" : "--catalogue-out"));
        }
        if (out != null && out.equals(catalogueOut)) {
            throw Failure.misuse("--out and --catalogue-out must name different files");
        }
        Traffic traffic = out != null ? options.forFile(Instant.now()) : options.forCluster(Instant.now());
        if (catalogueOut != null) {
            writeCatalogue(traffic, catalogueOut);
        }
        if (out != null) {
            write(traffic, out);
        }
        return ExitCode.OK;
    }

    private static void writeCatalogue(Traffic traffic, Path file) throws IOException {
        Duration start = Duration.ofMillis(traffic.startMillis());
        Duration end = start.plus(traffic.pace().length()).minusMillis(1);
        CatalogueLines lines = new CatalogueLines(traffic.model(), (int) start.toDays(), (int) end.toDays());
        double bytes = CATALOGUE_LINE_BYTES * traffic.model().shape().tracks();
        try (Writer writer = new BufferedWriter(new OutputStreamWriter(open(file, bytes, "--tracks"), UTF_8))) {
            lines.writeTo(writer);
        }
    }

    private void write(Traffic traffic, Path file) throws IOException {
        EventLines.Format chosen = format != null ? format : new OutputName(file).format(EventLines.Format.NDJSON);
        EventLines lines = new EventLines(traffic.model(), chosen);
        long events = share.countAmong(traffic.pace().events());
        double bytes = (double) events * lines.lineLength();
        err().printf("Writing %,d events, %,.1f MB of text.%n", events, bytes / 1e6)
                .flush();
        try (OutputStream stream =
                new BufferedOutputStream(open(file, bytes, "--listeners, --rate or --duration"), BUFFER_BYTES)) {
            stream.write(chosen.header());
            Event event = new Event();
            for (long n = 0; n < events; n++) {
                traffic.read(share.index(n), event);
                stream.write(lines.line(event));
            }
        }
    }

    private static OutputStream open(Path file, double bytes, String sizeOptions) throws IOException {
        if (file.toString().equals("-")) {
            // Unlike System.out, this reports a closed pipe.
            return StandardOutput.STREAM;
        }
        boolean compress = new OutputName(file).isCompressed();
        Path place = Files.exists(file)
                ? file
                : file.toAbsolutePath().resolveSibling(".").normalize();
        if (!Files.exists(place)) {
            throw new Failure("the folder " + place + " does not exist");
        }
        boolean onDisk = Files.isRegularFile(place) || Files.isDirectory(place);
        // Compression leaves about a third.
        if (onDisk && (compress ? bytes / 3 : bytes) > Files.getFileStore(place).getUsableSpace()) {
            throw new Failure("the disk has no room for " + file + ": lower " + sizeOptions);
        }
        OutputStream stream = Files.newOutputStream(file);
        return compress ? new GZIPOutputStream(stream, BUFFER_BYTES) : stream;
    }

    private void send() throws IOException, InterruptedException {
        options.forCluster(Instant.now()); // Bad options fail before connecting.
        if (tally != null) {
            // A path that cannot be written should fail before the run, not after it.
            Tally.write(List.of(), tally);
        }
        HushcountClient client = connection.client().oneOff().connect();
        try {
            Instant now = Instant.now();
            Traffic traffic = options.forCluster(now);
            Instant start = Instant.ofEpochMilli(traffic.startMillis());
            if (start.isAfter(now)) {
                err().printf("Waiting until %s.%n", start).flush();
            }
            LoadDriver driver = LoadDriver.start(
                    traffic,
                    share,
                    LoadDriver.threadsFor(traffic.pace().peakRate() / share.parts()),
                    start.isAfter(now) ? start : now,
                    () -> new ClientSender(client, traffic.model()));
            new RunReport(driver, tally, spec.commandLine().getOut(), err()).follow();
        } finally {
            client.abort();
        }
    }

    private PrintWriter err() {
        return spec.commandLine().getErr();
    }
}
