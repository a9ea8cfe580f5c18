package hushcount.cli.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Html;
import hushcount.cli.plan.Plot.Axis;
import hushcount.cli.plan.Plot.Line;
import hushcount.cli.plan.Plot.Point;
import hushcount.formats.Minutes;
import java.io.IOException;
import java.io.InputStream;
import java.text.NumberFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A report as one HTML file, with no script and no request. */
record Page(Report report, String settings) {
    private static final Axis HOURS =
            new Axis(List.of(0.0, 6.0, 12.0, 18.0, 24.0), hour -> hour, hour -> (int) hour + ":00");

    String html() throws IOException {
        try (InputStream template = Objects.requireNonNull(Page.class.getResourceAsStream("page.html"))) {
            String body = "<p class=\"subject\">" + Html.escape(report.subject()) + "</p>\n"
                    + (report.fromRealEvents() ? "<p class=\"warning\">" + Report.NOT_PRIVATE + "</p>\n" : "")
                    + "<p class=\"findings\">" + Html.escape(String.join(" ", report.findings())) + "</p>\n"
                    + "<div class=\"plots\">" + plots().map(Plot::html).collect(Collectors.joining()) + "</div>\n"
                    + "<h2>Figures</h2>" + table()
                    + "<h2>The recommended settings</h2><pre>" + Html.escape(settings) + "</pre>";
            return new String(template.readAllBytes(), UTF_8).replace("<!-- report -->", body);
        }
    }

    private String table() {
        StringBuilder html = new StringBuilder("<div class=\"table\"><table><tr><td></td>");
        report.columns().keySet().forEach(name -> html.append("<th>" + name + "</th>"));
        html.append("</tr>\n");
        for (Report.Section section : report.sections()) {
            html.append("<tr><th class=\"section\" colspan=\""
                            + (report.columns().size() + 1) + "\">")
                    .append(section.heading() + "</th></tr>\n");
            for (List<String> row : section.rows()) {
                html.append(row.stream()
                        .map(Html::escape)
                        .collect(Collectors.joining("</td><td>", "<tr><td>", "</td></tr>\n")));
            }
        }
        return html + "</table></div>\n";
    }

    private Stream<Plot> plots() {
        List<Line> counted = compared(each -> hourly(hour -> each.eventsByHour().get(hour)
                * (1 - each.forecast().cappedByHour().get(hour))));
        counted.addFirst(new Line("sent", "other", hourly(hour ->
                (double) report.advice().given().eventsByHour().get(hour))));
        return Stream.of(
                sweep(),
                plot(
                        "Events capped, by UTC hour",
                        "Listeners run out of points as the day goes on.",
                        HOURS,
                        Page::percent,
                        compared(each ->
                                hourly(hour -> each.forecast().cappedByHour().get(hour)))),
                plot(
                        "Events counted, by UTC hour",
                        "Where this falls to nothing, counts stop moving.",
                        HOURS,
                        Page::compact,
                        counted),
                plot(
                        "Noise in one count",
                        "Its standard deviation at each minute, whatever the size of the key.",
                        HOURS,
                        Page::compact,
                        compared(each -> IntStream.range(0, Minutes.PER_DAY)
                                .mapToObj(minute -> new Point(
                                        minute / 60.0, each.calibration().stddev(0, minute)))
                                .toList())),
                plot(
                        "Listing threshold",
                        "The lowest in each hour. A key whose count passes it stays listed for the day.",
                        HOURS,
                        Page::compact,
                        compared(each -> hourly(hour -> (double) Report.lowestThreshold(each.calibration(), 0, hour)))),
                plot(
                        "Noise in a sum, by the number of keys",
                        "Half the width of its 95% interval at midnight. The caps' bias comes on top.",
                        new Axis(List.of(1.0, 10.0, 100.0, 1e3, 1e4, 1e5, 1e6), Math::log, Page::compact),
                        Page::compact,
                        compared(each -> IntStream.rangeClosed(0, 48)
                                .mapToLong(step -> Math.round(Math.pow(10, step / 8.0)))
                                .mapToObj(keys ->
                                        new Point((double) keys, (double) Report.reachOfSum(each.calibration(), keys)))
                                .toList())));
    }

    private Plot sweep() {
        List<Line> lines = new ArrayList<>();
        if (report.hasEstimates()) {
            lines.add(new Line("estimate", "estimate", swept(Forecast::usefulShare)));
        }
        lines.add(new Line("count", "count", swept(Forecast::usefulShareOfCounts)));
        List<Point> points = lines.getFirst().points();
        List<Double> ticks = new ArrayList<>(List.of(points.getFirst().x()));
        do {
            ticks.add(2 * ticks.getLast());
        } while (ticks.getLast() < 0.9 * points.getLast().x());
        ticks.set(ticks.size() - 1, Math.max(points.getLast().x(), 1.1 * ticks.get(ticks.size() - 2)));
        return plot(
                "Useful share, by points",
                "Too few points refuse events. Too many add noise. The lines tend to lie high: the table has the ranges.",
                new Axis(ticks, Math::log, Page::compact),
                Page::percent,
                lines);
    }

    private List<Point> swept(ToDoubleFunction<Forecast> share) {
        return report.advice().sweep().stream()
                .map(each -> new Point(each.caps().points(), share.applyAsDouble(each.forecast())))
                .toList();
    }

    private List<Line> compared(Function<Outlook, List<Point>> points) {
        return new ArrayList<>(List.of(
                new Line("current", "current", points.apply(report.advice().given())),
                new Line(
                        "recommended",
                        "recommended",
                        points.apply(report.advice().recommended()))));
    }

    private static List<Point> hourly(IntToDoubleFunction value) {
        return IntStream.range(0, 24)
                .mapToObj(hour -> new Point(hour + 0.5, value.applyAsDouble(hour)))
                .toList();
    }

    private static Plot plot(String title, String caption, Axis x, DoubleFunction<String> label, List<Line> lines) {
        double largest = lines.stream()
                .flatMap(line -> line.points().stream())
                .mapToDouble(Point::y)
                .reduce(0.01, Math::max);
        return new Plot(title, caption, x, Axis.upTo(largest, label), lines);
    }

    private static String compact(double number) {
        NumberFormat format = NumberFormat.getCompactNumberInstance(Locale.US, NumberFormat.Style.SHORT);
        format.setMaximumFractionDigits(number < 1 ? 3 : 1);
        return format.format(number);
    }

    private static String percent(double share) {
        return Report.percent(share).replace(".0%", "%");
    }
}
