package hushcount.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Html;
import hushcount.cli.read.Answer;
import hushcount.cli.report.Report.Line;
import hushcount.cli.report.Report.Part;
import hushcount.cli.report.Report.Section;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A report as one HTML file, with no script and no request, so that it can be mailed. */
record ReportPage(Report report) {
    private static final int MOST_LINES = 20;
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("EEE d MMM uuuu", Locale.US);

    String html() throws IOException {
        String title = Html.escape(String.join(", ", report.subject().values()));
        Days days = report.days();
        String body = "<h1><bdi>%s</bdi></h1>\n<p class=\"faint\">%s to %s, %s</p>\n"
                        .formatted(title, DATE.format(days.first()), DATE.format(days.last()), days.zone())
                + report.parts().stream().map(ReportPage::part).collect(Collectors.joining("<hr>\n"));
        try (InputStream template = Objects.requireNonNull(ReportPage.class.getResourceAsStream("page.html"))) {
            // Escaped text holds no comment, so one value cannot bring in another's place.
            return new String(template.readAllBytes(), UTF_8)
                    .replace("<!-- title -->", title)
                    .replace("<!-- report -->", body)
                    .replace("<!-- qualities -->", qualities());
        }
    }

    private static String part(Part part) {
        Answer movement = part.movement() == null ? null : part.movement().shown();
        return warnings(part)
                + "<div class=\"tiles\">"
                + tile(Html.escape(part.heading()), "", part.total().shown())
                + (movement != null
                        ? tile("Against the period before", movement.figure().asLong(0) > 0 ? "+" : "", movement)
                        : "")
                + "</div>\n<p class=\"faint\">" + Html.escape(part.unit()) + "</p>\n"
                + part.sections().stream().map(ReportPage::section).collect(Collectors.joining());
    }

    private static String warnings(Part part) {
        return (part.days().areOver()
                        ? ""
                        : "<p class=\"warning\">The period is not over. These figures reach to "
                                + part.days().end() + ".</p>\n")
                + Answer.noteOnWatch(Stream.of(part.total()))
                        .map(note -> "<p class=\"warning\">" + Html.escape(note) + "</p>\n")
                        .orElse("")
                + (part.total().missingMinutes() == 0
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                "<p class=\"warning\">%,d minutes of this period have no counts, and are left out.</p>\n",
                                part.total().missingMinutes()));
    }

    private static String tile(String name, String sign, Answer answer) {
        return "<div><span class=\"faint\">%s</span><strong>%s%s</strong>%s <em>%s</em></div>"
                .formatted(
                        name,
                        sign,
                        answer.spelt(),
                        answer.interval(),
                        answer.quality().word());
    }

    private static String section(Section section) {
        boolean ofDays = section.by().equals(Report.DAY);
        List<Line> shown = ofDays
                ? section.lines()
                : section.lines().stream()
                        .filter(line -> line.answer().quality() != Answer.Quality.NOISE)
                        .limit(MOST_LINES)
                        .toList();
        long widest = shown.stream().mapToLong(line -> barEnd(line.answer())).reduce(1, Math::max);
        StringBuilder html = new StringBuilder("<h2>By " + Html.escape(section.by()) + unitOf(section) + "</h2>\n");
        if (!shown.isEmpty()) {
            html.append(
                    "<table><tr><td></td><th>Figure</th><td class=\"bar\"></td><th>95% interval</th><th>Quality</th></tr>\n");
            for (Line line : shown) {
                String name = ofDays
                        ? DATE.format(LocalDate.parse(line.name()))
                        : line.name().isEmpty() ? "No " + section.by() : line.name();
                Answer answer = line.answer().shown();
                html.append(
                        "<tr><th scope=\"row\"><bdi>%s</bdi></th><td>%s</td><td class=\"bar\">%s</td><td class=\"faint\">%s</td><td>%s</td></tr>\n"
                                .formatted(
                                        Html.escape(name),
                                        answer.spelt(),
                                        bar(answer, widest),
                                        answer.interval(),
                                        answer.quality().word()));
            }
            html.append("</table>\n");
        }
        int more = section.lines().size() - shown.size();
        return html
                + (more == 0
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                "<p class=\"faint\">Not shown: %,d that are smaller, or cannot be told from zero. The CSV file has them all.</p>\n",
                                more));
    }

    private static String unitOf(Section section) {
        return switch (section.otherUnit()) {
            case null -> "";
            case EVENTS -> ": events, not listeners";
            case LISTENERS -> ": daily listeners, not events";
        };
    }

    private static long barEnd(Answer answer) {
        return Objects.requireNonNullElse(answer.high(), answer.figure().asLong(0));
    }

    /** Solid up to the interval's low end, and pale across the interval. */
    private static String bar(Answer answer, long widest) {
        long low = Math.max(0, Objects.requireNonNullElse(answer.low(), 0L));
        return String.format(
                Locale.ROOT,
                "<i style=\"width: %.1f%%\"></i><i style=\"width: %.1f%%\"></i>",
                99.0 * low / widest,
                99.0 * Math.max(0, barEnd(answer) - low) / widest);
    }

    private String qualities() {
        return report.parts().stream()
                .flatMap(Part::answers)
                .map(answer -> answer.shown().quality())
                .distinct()
                .sorted()
                .map(quality -> "<li>" + quality.explained() + "</li>\n")
                .collect(Collectors.joining());
    }
}
