package hushcount.cli.plan;

import static hushcount.cli.send.Totals.grouped;

import hushcount.cli.api.Table;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.server.config.Minutes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An advice in words and figures, which the terminal and the page both show.
 *
 * @param fromRealEvents whether the figures give away something about real listeners
 */
record Report(Advice advice, boolean fromRealEvents) {
    static final String NOT_PRIVATE = "These figures come from real events without noise, so they are not private."
            + " Guard them like the events. Caps that you choose by them are published, and no budget covers that choice.";

    private static final List<Integer> SUM_SIZES = List.of(100, 10_000, 200_000);
    private static final int HOURS_IN_A_ROW = 3;

    /** Rows under a heading. Each has its label, and then a cell for each column. */
    record Section(String heading, List<List<String>> rows) {}

    Parameters parameters() {
        return advice.given().forecast().parameters();
    }

    boolean hasEstimates() {
        return parameters().estimation().enabled();
    }

    /** The settings that are shown side by side. */
    Map<String, Outlook> columns() {
        Map<String, Outlook> columns = new LinkedHashMap<>();
        columns.put("current", advice.given());
        columns.put("recommended", advice.recommended());
        if (hasEstimates() && !advice.isHopeless()) {
            columns.put("for estimate", advice.bestFor(Forecast::usefulShare));
            columns.put("for count", advice.bestFor(Forecast::usefulShareOfCounts));
        }
        return columns;
    }

    String subject() {
        Audience audience = advice.audience();
        long events = advice.given().events();
        return "Epsilon %s and delta %s for %s listeners with %s events a day each, judged from %s."
                .formatted(
                        parameters().epsilon(),
                        Double.toString(parameters().delta()).replace(".0E", "e"),
                        grouped(audience.listeners()),
                        grouped(Math.round((double) events / audience.listeners())),
                        audience.origin());
    }

    List<String> findings() {
        List<String> findings = new ArrayList<>();
        Outlook given = advice.given();
        Outlook best = advice.recommended();
        if (advice.isHopeless()) {
            findings.add(
                    "Hardly any key is large enough to read through the noise, whatever the caps. Coarser keys or a"
                            + " larger epsilon would help."
                            + (fromRealEvents
                                    ? " If these events are a sample of your listeners, give their full number with --listeners."
                                    : ""));
        } else if (best.caps().equals(given.caps())) {
            findings.add("Keep the current caps: no others that were tried do clearly better.");
        } else {
            findings.add("With %s, %s of events are on keys whose %s is within 10%%; now, %s."
                    .formatted(
                            describe(best.caps()),
                            percent(best.forecast().usefulShare()),
                            hasEstimates() ? "estimate" : "count",
                            percent(given.forecast().usefulShare())));
            if (hasEstimates()) {
                findings.add("For the count it is %s; now, %s. The recommendation weighs the two alike."
                        .formatted(
                                percent(best.forecast().usefulShareOfCounts()),
                                percent(given.forecast().usefulShareOfCounts())));
            }
        }
        if (!given.keepsMoving()) {
            findings.addFirst(("The current caps do not suit this traffic: they refuse %s of its events. Listeners run"
                            + " out of points, and counts all but stop for hours.")
                    .formatted(percent(given.forecast().cappedShare())));
        }
        if (fromRealEvents
                && given.eventsByHour().stream().filter(events -> events > 0).count() < 20) {
            findings.add(
                    "The events leave out much of the UTC day. If listeners go on, they need more points than this.");
        }
        double scale = advice.audience().scale();
        if (scale > lowestThreshold(best.calibration(), 0)) {
            findings.add(("The sample cannot see keys of under %s events, so more keys would be listed than shown. A"
                            + " larger one%s gives a closer forecast.")
                    .formatted(grouped(Advice.rounded(scale)), fromRealEvents ? "" : " (--sample)"));
        }
        return findings;
    }

    private static String describe(Caps caps) {
        return "%s points and %d per key%s"
                .formatted(
                        grouped(caps.points()),
                        caps.perKey(),
                        caps.perHour() == 0 ? "" : ", at most " + caps.perHour() + " an hour");
    }

    List<Section> sections() {
        List<List<String>> useful = new ArrayList<>();
        List<List<String>> sums = new ArrayList<>();
        if (hasEstimates()) {
            useful.add(row(
                    "useful share, estimate", each -> percent(each.forecast().usefulShare())));
            sums.add(row("bias of estimate", each -> signed(each.estimateBias())));
        }
        useful.add(row("useful share, count", each -> percent(each.forecast().usefulShareOfCounts())));
        useful.add(row(
                "keys listed by midnight",
                each -> grouped(Advice.rounded((double) each.forecast().keysListed()))));
        sums.add(row("bias of count", each -> signed(-each.forecast().cappedShare())));
        SUM_SIZES.forEach(keys -> sums.add(row(
                "noise, " + grouped(keys) + " keys", each -> "±" + grouped(reachOfSum(each.calibration(), keys)))));
        return List.of(
                new Section(
                        "Caps",
                        List.of(
                                row("points", each -> grouped(each.caps().points())),
                                row("per_key", each -> grouped(each.caps().perKey())),
                                row(
                                        "per_hour",
                                        each -> each.caps().perHour() == 0
                                                ? "none"
                                                : grouped(each.caps().perHour())),
                                row(
                                        "repeats",
                                        each -> each.caps().repeats().name().toLowerCase(Locale.ROOT)))),
                new Section("What can be read", useful),
                new Section(
                        "One key",
                        IntStream.range(0, parameters().keys().size())
                                .boxed()
                                .flatMap(this::noiseRows)
                                .toList()),
                new Section("Events capped, by UTC hour", cappedRows()),
                new Section("Error of large sums at midnight (95%)", sums));
    }

    private Stream<List<String>> noiseRows(int key) {
        String name =
                key == 0 ? "" : String.join(",", parameters().keys().get(key).fields()) + ": ";
        return Stream.of(
                row(name + "noise (stddev)", each -> grouped(Math.round(typicalStddev(each.calibration(), key)))),
                row(name + "listed from a count of", each -> grouped(lowestThreshold(each.calibration(), key))));
    }

    private List<List<String>> cappedRows() {
        List<List<String>> rows = new ArrayList<>();
        rows.add(row("all day", each -> percent(each.forecast().cappedShare())));
        IntStream.iterate(0, hour -> hour < 24, hour -> hour + HOURS_IN_A_ROW)
                .forEach(first -> rows.add(row(
                        String.format(Locale.ROOT, "%02d to %02d", first, first + HOURS_IN_A_ROW),
                        each -> percent(capped(each, first)))));
        return rows;
    }

    private static double capped(Outlook outlook, int firstHour) {
        double events = 0;
        double capped = 0;
        for (int hour = firstHour; hour < firstHour + HOURS_IN_A_ROW; hour++) {
            events += (double) outlook.eventsByHour().get(hour);
            capped += outlook.forecast().cappedByHour().get(hour)
                    * outlook.eventsByHour().get(hour);
        }
        return capped / Math.max(1, events);
    }

    private List<String> row(String label, Function<Outlook, String> cell) {
        return Stream.concat(Stream.of(label), columns().values().stream().map(cell))
                .toList();
    }

    String table() {
        Table table = new Table(
                Stream.concat(Stream.of(""), columns().keySet().stream()).toList());
        for (Section section : sections()) {
            table.add(Stream.concat(
                            Stream.of(section.heading),
                            columns().keySet().stream().map(_ -> ""))
                    .toArray());
            section.rows.forEach(row -> table.add(
                    Stream.concat(Stream.of("  " + row.getFirst()), row.stream().skip(1))
                            .toArray()));
        }
        return table.toString();
    }

    Map<String, Object> json() {
        Map<String, Object> json = new LinkedHashMap<>();
        json.put("listeners", advice.audience().listeners());
        json.put("events", advice.given().events());
        json.put("epsilon", parameters().epsilon());
        json.put("delta", parameters().delta());
        json.put("private", !fromRealEvents);
        columns().forEach((name, outlook) -> json.put(name.replace(' ', '_'), figures(outlook)));
        return json;
    }

    private static Map<String, Object> figures(Outlook outlook) {
        Map<String, Object> json = new LinkedHashMap<>();
        Forecast forecast = outlook.forecast();
        json.put("points", outlook.caps().points());
        json.put("per_key", outlook.caps().perKey());
        json.put("per_hour", outlook.caps().perHour());
        json.put("repeats", outlook.caps().repeats().name().toLowerCase(Locale.ROOT));
        json.put("useful_share", forecast.usefulShare());
        json.put("useful_share_of_counts", forecast.usefulShareOfCounts());
        json.put("keys_listed", forecast.keysListed());
        json.put("stddev", typicalStddev(outlook.calibration(), 0));
        json.put("threshold", lowestThreshold(outlook.calibration(), 0));
        json.put("capped_share", forecast.cappedShare());
        json.put("capped_by_hour", forecast.cappedByHour());
        json.put("estimate_bias", outlook.estimateBias());
        return json;
    }

    /** The root mean square over the day. */
    private static double typicalStddev(Calibration calibration, int key) {
        return Math.sqrt(IntStream.range(0, Minutes.PER_DAY)
                .mapToDouble(minute -> Math.pow(calibration.stddev(key, minute), 2))
                .average()
                .orElseThrow());
    }

    /** A key stays listed, so what matters is the lowest threshold that comes round often: the last hour's. */
    private static long lowestThreshold(Calibration calibration, int key) {
        return lowestThreshold(calibration, key, 23);
    }

    static long lowestThreshold(Calibration calibration, int key, int hour) {
        return IntStream.range(60 * hour, 60 * hour + 60)
                .mapToLong(minute -> calibration.threshold(key, minute))
                .min()
                .orElseThrow();
    }

    static long reachOfSum(Calibration calibration, long keys) {
        double stddev = calibration.stddev(0, Minutes.PER_DAY - 1);
        return Interval.ofSum(0, stddev * stddev * keys, keys).high();
    }

    static String percent(double share) {
        return String.format(Locale.ROOT, "%.1f%%", 100 * share);
    }

    private static String signed(double share) {
        return String.format(Locale.ROOT, "%+.1f%%", 100 * share);
    }
}
