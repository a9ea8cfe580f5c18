package hushcount.cli.plan;

import static hushcount.cli.send.Totals.grouped;

import hushcount.cli.api.Table;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.RollupRule;
import hushcount.server.settings.Settings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An advice in words and figures, which the terminal and the page both show.
 *
 * @param fromRealEvents whether the figures give away something about real listeners
 */
record Report(Advice advice, List<RollupOutlooks> rollups, Map<Outlook, Cost> costs, boolean fromRealEvents) {
    static final String NOT_PRIVATE = "These figures come from real events without noise, so they are not private."
            + " Guard them like the events. Caps and shares of the budget that you choose by them are published, and no budget covers that choice.";

    private static final List<Integer> SUM_SIZES = List.of(100, 10_000, 200_000);
    private static final int HOURS_IN_A_ROW = 3;

    /** A rollup that refuses more than this of what the main key counts gets a finding. */
    private static final double MUCH_OF_COUNTED = 0.3;

    /** Rows under a heading. Each has its label, and then a cell for each column. */
    record Section(String heading, List<List<String>> rows) {}

    /** Simulates the rollups and the cost under the settings that are shown. */
    static Report of(Advice advice, Settings settings, CostOptions machines, boolean fromRealEvents) {
        Collection<Outlook> shown = new Report(advice, List.of(), Map.of(), fromRealEvents)
                .columns()
                .values();
        Map<Outlook, Cost> costs = new HashMap<>();
        shown.forEach(outlook ->
                costs.computeIfAbsent(outlook, _ -> Cost.of(advice.audience(), outlook, settings, machines)));
        return new Report(advice, RollupOutlooks.of(advice.audience(), shown), costs, fromRealEvents);
    }

    Parameters parameters() {
        return advice.given().forecast().parameters();
    }

    boolean hasEstimates() {
        return parameters().estimation().enabled();
    }

    /** The settings that are shown side by side. */
    Map<String, Outlook> columns() {
        Map<String, Outlook> columns = new LinkedHashMap<>();
        if (advice.firstDay() != null) {
            columns.put("first day", advice.firstDay());
        }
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
                            best.ofEstimates().inWords(),
                            hasEstimates() ? "estimate" : "count",
                            given.ofEstimates().inWords()));
            if (hasEstimates()) {
                findings.add("For the count it is %s; now, %s. The recommendation weighs the two alike."
                        .formatted(best.ofCounts().inWords(), given.ofCounts().inWords()));
            }
        }
        if (!advice.isHopeless()
                && Stream.of(given, best).anyMatch(each -> each.ofEstimates().isTooWideToTell())) {
            findings.add("This sample cannot tell the useful shares, so the choice of caps is unsure too. Give a larger"
                    + " --sample, or check a day with replay.");
        }
        if (!given.keepsMoving()) {
            findings.addFirst(("The current caps do not suit this traffic: they refuse %s of its events. Listeners run"
                            + " out of points, and counts all but stop for hours.")
                    .formatted(percent(given.forecast().cappedShare())));
        }
        findings.addAll(0, selfSetFindings());
        rollups.forEach(rollup -> rollupFinding(rollup).ifPresent(findings::add));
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

    private List<String> selfSetFindings() {
        Outlook first = advice.firstDay();
        Outlook settled = advice.given();
        if (first == null) {
            return List.of();
        }
        String course =
                "The caps set themselves, and would settle at %s if the nodes' memory allows. Recommended caps that differ are fixed ones."
                        .formatted(describe(settled.caps()));
        return settled.caps().points() < 3 * first.parameters().caps().points()
                ? List.of(course)
                : List.of(
                        course,
                        "The first day's refuse %s. To start near the settled ones, give caps.expected_events = %d."
                                .formatted(
                                        percent(first.forecast().cappedShare()),
                                        Advice.rounded((double) settled.events()
                                                / advice.audience().listeners())));
    }

    private Optional<String> rollupFinding(RollupOutlooks rollup) {
        if (!parameters().keys().get(rollup.keyIndex()).rule().equals(RollupRule.PLAIN)) {
            return Optional.of(
                    "The rollup %s has noise of %s at midnight. What its caps refuse was not simulated, since it has from_catalogue, where or publish."
                            .formatted(
                                    rollup.name(),
                                    grouped(Math.round(Calibration.of(parameters())
                                            .stddev(rollup.keyIndex(), Minutes.PER_DAY - 1)))));
        }
        if (!rollup.wasSimulated()) {
            return Optional.of(
                    "The rollup %s was not simulated: simulated listeners have only track, region and type. Give a file of events."
                            .formatted(rollup.name()));
        }
        double capped = rollup.beside(advice.given()).forecast().cappedShare();
        double kept = (1 - capped) / (1 - advice.given().forecast().cappedShare());
        return Optional.of(
                        ("The rollup %s leaves out %s of events, so its counts are far too low. Raise rollups.per_key and"
                                        + " rollups.points, or read its estimates.")
                                .formatted(rollup.name(), percent(capped)))
                .filter(_ -> 1 - kept > MUCH_OF_COUNTED);
    }

    private static String describe(Caps caps) {
        return "%s points and %d per key%s"
                .formatted(
                        grouped(caps.points()),
                        caps.perKey(),
                        caps.perHour() == 0 ? "" : ", at most " + caps.perHour() + " an hour");
    }

    List<Section> sections() {
        return Stream.concat(
                        mainSections().stream(),
                        rollups.stream().filter(RollupOutlooks::wasSimulated).map(this::section))
                .toList();
    }

    private Section section(RollupOutlooks rollup) {
        int keyIndex = rollup.keyIndex();
        List<List<String>> rows = new ArrayList<>();
        rows.add(
                row("points", each -> grouped(each.parameters().capsOf(keyIndex).points())));
        rows.add(row(
                "per_key", each -> grouped(each.parameters().capsOf(keyIndex).perKey())));
        rows.addAll(usefulRows(rollup::beside));
        rows.add(row(
                "events capped, all day",
                each -> percent(rollup.beside(each).forecast().cappedShare())));
        if (hasEstimates()) {
            rows.add(row("bias of estimate", each -> signed(rollup.beside(each).estimateBias())));
        }
        return new Section("Rollup " + rollup.name(), rows);
    }

    private List<List<String>> usefulRows(UnaryOperator<Outlook> onKeys) {
        List<List<String>> rows = new ArrayList<>();
        if (hasEstimates()) {
            rows.add(row(
                    "useful share, estimate",
                    each -> onKeys.apply(each).ofEstimates().inWords()));
        }
        rows.add(
                row("useful share, count", each -> onKeys.apply(each).ofCounts().inWords()));
        rows.add(row(
                "keys listed by midnight, roughly",
                each -> grouped(
                        Advice.rounded((double) onKeys.apply(each).forecast().keysListed()))));
        return rows;
    }

    private List<Section> mainSections() {
        List<List<String>> sums = new ArrayList<>();
        if (hasEstimates()) {
            sums.add(row("bias of estimate", each -> signed(each.estimateBias())));
        }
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
                new Section("What can be read", usefulRows(each -> each)),
                new Section(
                        "One key",
                        IntStream.range(0, parameters().keys().size())
                                .boxed()
                                .flatMap(this::noiseRows)
                                .toList()),
                new Section("Events capped, by UTC hour", cappedRows()),
                new Section("Error of large sums at midnight (95%)", sums),
                new Section(
                        "Cost, over the cluster",
                        List.of(
                                row(
                                        "memory for state, GB",
                                        each -> gigabytes(cost(each).memoryBytes())),
                                row("disk, GB", each -> gigabytes(cost(each).diskBytes())),
                                row(
                                        "cores at the peak",
                                        each -> grouped(cost(each).cores())),
                                row("nodes", each -> grouped(cost(each).nodes())))));
    }

    Cost cost(Outlook shown) {
        return Objects.requireNonNull(costs.get(shown));
    }

    private static String gigabytes(long bytes) {
        return grouped(Advice.rounded(Math.ceil(bytes / 1e9)));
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
        columns().forEach((name, outlook) -> json.put(name.replace(' ', '_'), figuresWithRollups(outlook)));
        return json;
    }

    private Map<String, Object> figuresWithRollups(Outlook outlook) {
        Map<String, Object> json = figures(outlook, 0);
        Cost cost = cost(outlook);
        json.put("memory_bytes", cost.memoryBytes());
        json.put("disk_bytes", cost.diskBytes());
        json.put("cores", cost.cores());
        json.put("nodes", cost.nodes());
        json.put(
                "rollups",
                rollups.stream()
                        .filter(RollupOutlooks::wasSimulated)
                        .map(rollup -> figures(rollup.beside(outlook), rollup.keyIndex()))
                        .toList());
        return json;
    }

    private static Map<String, Object> figures(Outlook outlook, int keyIndex) {
        Map<String, Object> json = new LinkedHashMap<>();
        Forecast forecast = outlook.forecast();
        Caps caps = outlook.parameters().capsOf(keyIndex);
        json.put("key", outlook.parameters().keys().get(keyIndex).fields());
        json.put("self_set", caps.selfSet());
        json.put("points", caps.points());
        json.put("per_key", caps.perKey());
        json.put("per_hour", caps.perHour());
        json.put("repeats", caps.repeats().name().toLowerCase(Locale.ROOT));
        json.put("useful_share", forecast.usefulShare());
        json.put("useful_share_low", outlook.ofEstimates().low());
        json.put("useful_share_high", outlook.ofEstimates().high());
        json.put("can_tell", !outlook.ofEstimates().isTooWideToTell());
        json.put("right_share", forecast.rightShare());
        json.put("useful_share_of_counts", forecast.usefulShareOfCounts());
        json.put("useful_share_of_counts_low", outlook.ofCounts().low());
        json.put("useful_share_of_counts_high", outlook.ofCounts().high());
        json.put("keys_listed", forecast.keysListed());
        json.put("stddev", typicalStddev(outlook.calibration(), keyIndex));
        json.put("threshold", lowestThreshold(outlook.calibration(), keyIndex));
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
