package hushcount.bench.faults;

import static hushcount.bench.faults.Findings.Promise.P1_ONE_VALUE;
import static hushcount.bench.faults.Findings.Promise.P2_EXACTLY_ONCE;
import static hushcount.bench.faults.Findings.Promise.P3_WHOLE_AND_IN_ORDER;
import static hushcount.bench.faults.Findings.Promise.P5_BUDGET;
import static hushcount.bench.faults.History.DAY_MINUTES;

import hushcount.bench.faults.History.Listing;
import hushcount.bench.faults.History.Row;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Judges the published rows against each other and against the counts that the verdicts allow. */
final class ReleaseJudge {
    /** A Gaussian strays this far once in 10^15 times. */
    private static final double MOST_STDDEVS = 8;

    /** With this many keys, noise of under half or over twice the stated size is no accident. */
    private static final int KEYS_TO_JUDGE_NOISE = 200;

    private final History history;
    private final Rules rules;
    private final Expected certain;
    private final Expected doubtful;
    private final Findings findings;
    private final NavigableMap<Integer, Map<Integer, Row>> releases = new TreeMap<>();

    ReleaseJudge(History history, Rules rules, Expected certain, Expected doubtful, Findings findings) {
        this.history = history;
        this.rules = rules;
        this.certain = certain;
        this.doubtful = doubtful;
        this.findings = findings;
    }

    void judge() {
        for (Row row : history.rows.keySet()) {
            Row other =
                    releases.computeIfAbsent(row.minute(), _ -> new HashMap<>()).putIfAbsent(row.key(), row);
            if (other != null) {
                findings.add(P1_ONE_VALUE, describe(row) + ", but also " + describe(other));
            }
        }
        releases.forEach((minute, rows) -> {
            rows.values().forEach(this::judgeRow);
            judgeNoise(minute, rows);
        });
        Map<Integer, Listing> downloads = new HashMap<>();
        history.listings.forEach((listing, via) -> {
            judgeListing(listing, via);
            if (listing.limit() == Listing.WHOLE && downloads.put(listing.minute(), listing) != null) {
                findings.add(P1_ONE_VALUE, "downloads of " + History.startOf(listing.minute()) + " differ: " + via);
            }
        });
    }

    private void judgeRow(Row row) {
        long least = certain.count(row.key(), row.minute());
        long most = least + doubtful.count(row.key(), row.minute());
        double noise = rules.exact() ? 0 : MOST_STDDEVS * row.stddev() + 1;
        if (row.count() < least - noise || row.count() > most + noise) {
            findings.add(P2_EXACTLY_ONCE, describe(row) + ", but the verdicts give " + least + " to " + most);
        }
        if (row.listed() && (most == 0 || (rules.exact() && row.count() < rules.threshold()))) {
            findings.add(P5_BUDGET, "listed though too small: " + describe(row));
        }
        if (rules.exact() && !row.listed() && row.count() >= rules.threshold()) {
            findings.add(P3_WHOLE_AND_IN_ORDER, "not listed though large enough: " + describe(row));
        }
        Row before = row.minute() % DAY_MINUTES == 0
                ? null
                : releases.getOrDefault(row.minute() - 1, Map.of()).get(row.key());
        if (before != null && before.listed() && !row.listed()) {
            findings.add(P3_WHOLE_AND_IN_ORDER, "no longer listed: " + describe(row));
        }
    }

    private void judgeNoise(int minute, Map<Integer, Row> rows) {
        if (rules.exact() || rows.size() < KEYS_TO_JUDGE_NOISE) {
            return;
        }
        double size = Math.sqrt(rows.values().stream()
                .mapToDouble(row -> Math.pow((row.count() - certain.count(row.key(), minute)) / row.stddev(), 2))
                .average()
                .orElseThrow());
        if (size < 0.5 || size > 2) {
            findings.add(P5_BUDGET, "the noise in " + History.startOf(minute) + " is " + size + " of its stddev");
        }
    }

    /** No listed key may be left out, unless a full top's rows are all at least as large. */
    private void judgeListing(Listing listing, String via) {
        Map<Integer, Row> release = releases.getOrDefault(listing.minute(), Map.of());
        Set<Integer> keys = Set.copyOf(listing.keys());
        List<Long> counts =
                listing.keys().stream().map(release::get).map(Row::count).toList();
        long bar = counts.size() < listing.limit() ? Long.MIN_VALUE : counts.getLast();
        release.values().stream()
                .filter(row -> row.listed() && row.count() > bar && !keys.contains(row.key()))
                .findAny()
                .ifPresent(row -> findings.add(P3_WHOLE_AND_IN_ORDER, via + " leaves out " + describe(row)));
        boolean ordered = listing.limit() == Listing.WHOLE
                || counts.equals(
                        counts.stream().sorted(Comparator.reverseOrder()).toList());
        if (keys.size() < counts.size() || !ordered) {
            findings.add(P3_WHOLE_AND_IN_ORDER, via + " repeats or misplaces a key: " + listing);
        }
    }

    private String describe(Row row) {
        return "key %d in %s is %d (%s, by %s)"
                .formatted(
                        row.key(),
                        History.startOf(row.minute()),
                        row.count(),
                        row.listed() ? "listed" : "unlisted",
                        history.rows.get(row));
    }
}
