package hushcount.cli.send;

import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.client.HushcountClient;
import hushcount.server.config.Json;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "send",
        header = "Send events, and retry until each has a verdict.",
        description = "Reads NDJSON, a JSON array or CSV with a header, plain or gzipped. An event has event_id, user,"
                + " time and the key's fields. Sending a file again is safe: what was counted comes back as a"
                + " duplicate. Needs an ingest token.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:Every event has a verdict. Some may be late, early or capped.",
            "1:Some of the input was not read or got no verdict.",
            "3:Every event has a verdict, but some are invalid."
        },
        footer = {"", "Example:", "  hushcount send --dir local --refused refused.ndjson plays.csv.gz"},
        sortOptions = false)
public final class SendCommand implements Callable<Integer> {
    public static final int SOME_INVALID = 3;

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The files, or - for standard input.")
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

    @Mixin
    Connection connection = new Connection();

    private final Totals totals = new Totals();
    private final AtomicBoolean printed = new AtomicBoolean();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<FileSource> sources = files.stream().map(FileSource::new).toList();
        sources.forEach(FileSource::requireReadable);
        try (HushcountClient client = connection.client().deadline(deadline).connect();
                Refusals refusals = refused.open(sources)) {
            List<String> fields = client.fields();
            long invalid = dryRun
                    ? rehearse(sources, fields, new DryRun(fields, refusals))
                    : upload(sources, fields, new Uploader(client, fields, totals, refusals));
            return invalid > 0 ? SOME_INVALID : 0;
        }
    }

    private long rehearse(List<FileSource> sources, List<String> fields, DryRun rehearsal) throws IOException {
        read(sources, fields, rehearsal);
        System.err.println(rehearsal.summary());
        return rehearsal.invalid();
    }

    private long upload(List<FileSource> sources, List<String> fields, Uploader uploader) throws IOException {
        // An endless input ends with Ctrl-C, and deserves its totals too.
        Runtime.getRuntime().addShutdownHook(new Thread(this::printTotals));
        try (Progress _ = Progress.of(totals)) {
            read(sources, fields, uploader);
        } finally {
            printTotals();
        }
        if (totals.unanswered() > 0) {
            throw new Failure(Totals.grouped(totals.unanswered()) + " events got no verdict. Send the input again.");
        }
        return totals.of(Verdict.INVALID);
    }

    /** What came before an unreadable part is still seen through. */
    private void read(List<FileSource> sources, List<String> fields, Destination destination) throws IOException {
        try {
            sources.forEach(source -> source.sendTo(destination, layoutOptions, fields, true));
        } finally {
            destination.flush().join();
        }
    }

    private void printTotals() {
        if (!printed.getAndSet(true)) {
            System.out.println(json ? Json.MAPPER.writeValueAsString(totals.byStatus()) : totals.table());
        }
    }
}
