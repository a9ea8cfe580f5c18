package hushcount.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Failure;
import hushcount.cli.api.WholeFile;
import hushcount.cli.read.Question;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "report",
        header = "Write a page and a table about a label, artist, album or track.",
        description =
                "They have its total, the change from the period before, and its days, artists, albums, tracks, regions and types, each with an interval."
                        + " They show what the token sees, so use the recipient's. Needs an analyst token.",
        footer = {
            "",
            "Examples:",
            "  hushcount report label=Harbour --week",
            "  hushcount report artist=Ada region=US --from 2026-03-06 --week --zone America/New_York"
        },
        sortOptions = false)
public final class ReportCommand implements Callable<Integer> {
    private static final int LONGEST_NAME = 60;

    @Parameters(
            paramLabel = "FIELD=VALUE",
            arity = "1..*",
            description = "What it is about, such as label=Harbour, and perhaps a region or a type.")
    List<String> subject = List.of();

    @Option(names = "--week", description = "Seven days from --from, or else the last whole week from Monday.")
    boolean week;

    @Option(names = "--from", paramLabel = "DAY", description = "The first day.")
    @Nullable
    LocalDate from;

    @Option(names = "--to", paramLabel = "DAY", description = "The last day (default: up to the latest release).")
    @Nullable
    LocalDate to;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "The time zone of the days, such as America/New_York (default: UTC).")
    ZoneId zone = ZoneId.of("UTC");

    @Option(names = "--out", paramLabel = "DIR", description = "The folder for the two files (default: this one).")
    Path out = Path.of("");

    @Mixin
    Connection connection = new Connection();

    @Override
    public Integer call() throws IOException {
        if (week ? to != null : from == null) {
            throw Failure.misuse("give --week, or --from with either --to or --week");
        }
        Map<String, String> key = Question.about(subject).parameters();
        Api api = connection.api(Role.ANALYST);
        Days days = days(Instant.parse(
                api.read("/v1/releases/latest").require().required("minute").asString()));
        Report report = ReportReader.read(api, key, days);
        String stem = fileName(String.join(" ", key.values())) + "-" + days.first() + "-to-" + days.last();
        write(
                out.resolve(stem + ".html"),
                file -> file.write(new ReportPage(report).html().getBytes(UTF_8)));
        write(out.resolve(stem + ".csv"), report::writeCsv);
        report.notes().forEach(System.err::println);
        return 0;
    }

    /** In ASCII, which every locale can write. A name that had to change ends in a hash, so that it cannot replace another's report. */
    private static String fileName(String subject) {
        String plain =
                subject.substring(0, Math.min(subject.length(), LONGEST_NAME)).replaceAll("[^A-Za-z0-9 ]", "");
        return (plain.equals(subject) ? plain : plain + " " + Integer.toHexString(subject.hashCode()))
                .strip()
                .replace(' ', '-');
    }

    private Days days(Instant latest) {
        LocalDate today = LocalDate.ofInstant(latest.plusSeconds(60), zone);
        LocalDate first = from != null
                ? from
                : today.with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY)).minusWeeks(1);
        LocalDate last = week ? first.plusDays(6) : to != null ? to : LocalDate.ofInstant(latest, zone);
        if (first.isAfter(LocalDate.ofInstant(latest, zone))) {
            throw new Failure("the latest release is " + latest + ", before --from");
        }
        if (last.isBefore(first)) {
            throw Failure.misuse("--to is before --from");
        }
        return new Days(first, last, zone, latest);
    }

    private static void write(Path file, WholeFile.Content content) throws IOException {
        WholeFile.write(file, content);
        System.out.println(file);
    }
}
