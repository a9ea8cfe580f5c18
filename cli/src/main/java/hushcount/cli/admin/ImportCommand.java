package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.replay.PastEvents;
import hushcount.cli.send.LayoutOptions;
import hushcount.cli.send.Progress;
import hushcount.cli.send.RefusalOptions;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.RowRules;
import hushcount.cli.send.SendCommand;
import hushcount.cli.send.Totals;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.ImportOutlook;
import hushcount.server.bucket.S3Bucket;
import hushcount.server.bucket.StoreCredentials;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Role;
import hushcount.server.tls.Certificates;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "import",
        header = "Load past days from files, as ordinary closed days.",
        description =
                "It counts them on this machine, under the cluster's settings and catalogue, and reads what 'send'"
                        + " reads. A day spends its budget once, so it can never be imported with other events. After a failure,"
                        + " run the same command again. Needs --dir. The exit codes are those of 'send'.",
        footer = {"", "Example:", "  hushcount admin --dir prod import plays/*.csv.gz --from 2026-01-01 --to 2026-03-04"
        },
        sortOptions = false)
final class ImportCommand implements Callable<Integer> {
    @ParentCommand
    AdminCommand admin = new AdminCommand();

    @Parameters(
            paramLabel = "SOURCE",
            arity = "1..*",
            description =
                    "The files, or - for standard input. Objects in a bucket are named as in 's3://plays/*.parquet?region=eu-west-1'.")
    List<String> files = List.of();

    @Option(names = "--from", paramLabel = "DAY", required = true, description = "The first UTC day.")
    LocalDate from = LocalDate.EPOCH;

    @Option(
            names = "--to",
            paramLabel = "DAY",
            required = true,
            description = "The last UTC day, which must be before the cluster's first.")
    LocalDate to = LocalDate.EPOCH;

    @Option(names = "--dry-run", description = "Import nothing, and print how many events each day has.")
    boolean dryRun;

    @Option(
            names = "--leave-out",
            paramLabel = "PATTERN",
            description = "Neither read nor miss the files or folders with this name, such as 'backup' or '*.avro'.")
    List<String> leftOut = List.of();

    @Option(
            names = "--accept",
            paramLabel = "DAY",
            split = ",",
            description = "Import this day although it has no events, or many invalid records.")
    List<LocalDate> accepted = List.of();

    @Mixin
    RefusalOptions refused = new RefusalOptions();

    @Mixin
    LayoutOptions layout = new LayoutOptions();

    @Option(names = "--json", description = "Print the totals as JSON.")
    boolean json;

    private final Totals totals = new Totals();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path dir = admin.connection.dir();
        if (dir == null) {
            throw Failure.misuse("an import takes the cluster's keys: give --dir");
        }
        if (from.isAfter(to)) {
            throw Failure.misuse("--from is after --to");
        }
        ImportInput input = new ImportInput(
                files, leftOut, store -> new S3Bucket(store, new StoreCredentials(System::getenv, null)));
        Api cluster = admin.connection.api(Role.OPERATOR);
        Genesis genesis = new ClusterDirectory(dir).template().genesis();
        if (!genesis.clusterId().equals(BackupFolder.contentsOf(cluster).cluster())) {
            throw new Failure(dir + " belongs to another cluster than the one that answered");
        }
        ImportOutlook outlook =
                Json.MAPPER.treeToValue(cluster.admin(new AdminRequest.CheckImport(from, to)), ImportOutlook.class);
        ImportRecord record = new ImportRecord(
                new ClusterDirectory(dir).admin(), outlook.settings().store() != null);
        record.requireNoneOf(days().stream()
                .filter(day -> !outlook.imported().containsKey(day))
                .toList());
        for (LocalDate day : outlook.imported().keySet()) {
            record.add(day);
        }
        try (Refusals refusals = refused.open(input.files());
                PastEvents events = new PastEvents(outlook.settings(), genesis, totals, refusals)) {
            RowRules rules = RowRules.fixed(layout, outlook.settings().privacy().fields(), true);
            events.read(input, rules, from, endOfInput(outlook));
            if (dryRun) {
                days().forEach(day -> System.out.println(day + "  " + Totals.grouped(events.eventsOf(day))));
            }
            requireSameAsImported(events, outlook.imported());
            requireWholeDays(events, outlook.imported().keySet());
            if (!dryRun) {
                for (List<LocalDate> days : missingDays(outlook.imported())) {
                    events.count(days, new Steps(cluster, keyIn(dir), record, events, days.getFirst()));
                }
                System.out.println(totals.reportBeside(events.leftOut(), json));
            }
        }
        return totals.of(Verdict.INVALID) > 0 ? SendCommand.SOME_INVALID : 0;
    }

    private Instant endOfInput(ImportOutlook outlook) {
        Instant midnight = to.plusDays(1).atStartOfDay(ZoneOffset.UTC).toInstant();
        if (outlook.liveFrom().isBefore(midnight)) {
            Progress.note("The cluster may have counted events from " + outlook.liveFrom()
                    + " on. They are left out, and the end of " + to + " is marked as incomplete.");
        }
        return Collections.min(List.of(midnight, outlook.liveFrom()));
    }

    /** An import cannot be taken back, so a mistake in the input or the options must stop it before its first day. */
    private void requireWholeDays(PastEvents events, Set<LocalDate> imported) {
        String advice = " Check the input, and try --field and the other options with 'hushcount send --dry-run'.";
        List<String> unread = events.filesWithoutEvents();
        if (!unread.isEmpty()) {
            throw new Failure("nothing was imported: %s has invalid records and no valid one%s.%s Give --leave-out if it holds no events."
                    .formatted(
                            unread.getFirst(),
                            unread.size() == 1 ? "" : ", as have " + (unread.size() - 1) + " more files",
                            advice));
        }
        Map<LocalDate, String> doubts = new TreeMap<>();
        days().stream()
                .filter(day -> !imported.contains(day) && !accepted.contains(day))
                .forEach(day -> events.doubtAbout(day).ifPresent(doubt -> doubts.put(day, day + " " + doubt)));
        if (!doubts.isEmpty()) {
            throw new Failure("nothing was imported: %s.%s If that is all there is, leave those days out, or close them for good with --accept %s"
                    .formatted(
                            String.join("; ", doubts.values()),
                            advice,
                            doubts.keySet().stream().map(LocalDate::toString).collect(Collectors.joining(","))));
        }
    }

    private static void requireSameAsImported(PastEvents events, Map<LocalDate, String> imported) {
        imported.forEach((day, digest) -> {
            if (!digest.equals(events.digestOf(day))) {
                throw new Failure("nothing was imported: " + day + " is in already, with other events. A day spends its"
                        + " budget once, so leave it out of --from and --to.");
            }
        });
        imported.keySet().stream().sorted().forEach(day -> Progress.note(day + " is in already."));
    }

    private List<LocalDate> days() {
        return from.datesUntil(to.plusDays(1)).toList();
    }

    /** In stretches of days that follow each other. */
    private List<List<LocalDate>> missingDays(Map<LocalDate, String> imported) {
        List<List<LocalDate>> stretches = new ArrayList<>();
        for (LocalDate day : days()) {
            if (!imported.containsKey(day)) {
                if (day.equals(from) || imported.containsKey(day.minusDays(1))) {
                    stretches.add(new ArrayList<>());
                }
                stretches.getLast().add(day);
            }
        }
        return stretches;
    }

    private static Path keyIn(Path dir) {
        return new ClusterDirectory(dir).admin().resolve(Certificates.AUTHORITY_KEY);
    }

    /** Carries days between the cluster and the throw-away node that counts a stretch. */
    private record Steps(Api cluster, Path key, ImportRecord record, PastEvents events, LocalDate first) implements PastEvents.Steps {
        /** The first plan learns from the day before as the cluster has it. To count that day again would spend a second budget. */
        @Override
        public void begin(LocalCluster standIn) throws IOException {
            Api operator = standIn.api(Role.OPERATOR);
            AuthorityKey.claim(operator, keyIn(standIn.directory()));
            DayTransfer inward = new DayTransfer(cluster, key, operator, scratchIn(standIn));
            inward.copyCatalogue();
            if (BackupFolder.contentsOf(cluster).days().contains(first.minusDays(1))) {
                inward.restore(first.minusDays(1));
            }
            operator.admin(new AdminRequest.Begin());
        }

        @Override
        public void take(LocalCluster standIn, LocalDate day) throws IOException {
            new DayTransfer(standIn.api(Role.OPERATOR), keyIn(standIn.directory()), cluster, scratchIn(standIn))
                    .importDay(day, events.digestOf(day));
            record.add(day);
            Progress.note("Imported " + day + ", with " + Totals.grouped(events.eventsOf(day)) + " events.");
        }

        /** That folder is deleted even if this process is killed. */
        private static Path scratchIn(LocalCluster standIn) {
            return standIn.directory().resolve("transfer");
        }
    }
}
