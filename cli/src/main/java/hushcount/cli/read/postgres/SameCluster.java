package hushcount.cli.read.postgres;

import hushcount.cli.api.Failure;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Keeps one cluster's export out of another's tables, such as those that a practice cluster has filled. */
record SameCluster(Database database, Layout layout, Source source) {
    private static final int SAMPLED_ROWS = 1000;

    /** Within the caller's transaction, before it writes anything. */
    void require(ClusterDays days, Periods periods) {
        String cluster = days.account().cluster();
        Optional<String> owner = database.text("SELECT cluster FROM hushcount_export");
        if (owner.isEmpty()) {
            if (!rowsMayBeOf(days, periods)) {
                throw refusal("rows that this cluster has not published", cluster);
            }
            database.update("UPDATE hushcount_export SET cluster = ?", cluster);
        } else if (!owner.get().equals(cluster)) {
            throw refusal("the counts of the cluster " + owner.get(), cluster);
        }
    }

    private static Failure refusal(String held, String cluster) {
        return new Failure(
                "this schema holds %s, and this export is of the cluster %s. Name another schema in the URL, with currentSchema=NAME. Only if it is the same service, run: UPDATE hushcount_export SET cluster = '%s'"
                        .formatted(held, cluster, cluster));
    }

    /** 6.0.0 stored no id. But a published count never changes, so the newest rows that both have will tell. */
    private boolean rowsMayBeOf(ClusterDays days, Periods periods) {
        List<Period> held = Stream.concat(
                        database.minute("SELECT last_minute FROM latest_rows LIMIT 1").stream()
                                .map(Period.Kind.LATEST::endingAt),
                        periods.copies().values().stream().flatMap(List::stream).map(Periods.Copy::period))
                .sorted(Comparator.comparingInt(Period::last).reversed())
                .toList();
        List<Period> shared = held.stream().filter(days::canGive).toList();
        for (Period period : shared) {
            Map<List<String>, Long> counts = sampleOf(period);
            if (!counts.isEmpty()) {
                return agree(counts, period);
            }
        }
        return !shared.isEmpty()
                || held.isEmpty()
                || days.hasExpired(held.getFirst().day());
    }

    private Map<List<String>, Long> sampleOf(Period period) {
        Map<List<String>, Long> counts = new HashMap<>();
        database.query(
                        row -> Map.entry(layout.keyIn(row), row.getLong("count")),
                        layout.sql("SELECT {{key}}, count FROM " + period.kind().table)
                                + " WHERE first_minute = ? AND count IS NOT NULL LIMIT " + SAMPLED_ROWS,
                        period.first())
                .forEach(row -> counts.put(row.getKey(), row.getValue()));
        return counts;
    }

    /** The catalogue may have hidden some of the keys since, so those need not all be there. */
    private boolean agree(Map<List<String>, Long> counts, Period period) {
        Map<List<String>, Long> published = new HashMap<>();
        source.listed(period).forEach(row -> {
            List<String> key = layout.keyIn(row.cells());
            JsonNode count = row.cells().path(period.kind() == Period.Kind.LATEST ? "count" : "change");
            if (counts.containsKey(key)) {
                published.put(key, count.asLong(Long.MIN_VALUE));
            }
        });
        boolean mayHideKeys = layout.isScopedByCatalogue() || layout.hasNames();
        return mayHideKeys ? counts.entrySet().containsAll(published.entrySet()) : counts.equals(published);
    }
}
