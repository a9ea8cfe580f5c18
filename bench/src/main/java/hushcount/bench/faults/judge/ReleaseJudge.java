package hushcount.bench.faults.judge;

import static hushcount.bench.faults.history.History.DAY_MINUTES;
import static hushcount.bench.faults.judge.Findings.Promise.DOCUMENTED_ANSWERS;
import static hushcount.bench.faults.judge.Findings.Promise.P1_ONE_VALUE;
import static hushcount.bench.faults.judge.Findings.Promise.P2_EXACTLY_ONCE;
import static hushcount.bench.faults.judge.Findings.Promise.P3_WHOLE_AND_IN_ORDER;
import static hushcount.bench.faults.judge.Findings.Promise.P4_CAPS;
import static hushcount.bench.faults.judge.Findings.Promise.P5_BUDGET;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Change;
import hushcount.bench.faults.history.History.Listing;
import hushcount.bench.faults.history.History.Order;
import hushcount.bench.faults.history.History.Row;
import hushcount.bench.faults.history.History.Selection;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Rules;
import hushcount.bench.faults.history.Rules.Kind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Judges the published rows against each other and against the counts that the verdicts allow. */
final class ReleaseJudge {

    /** With this many keys, noise of under half or over twice the stated size is no accident. */
    private static final int KEYS_TO_JUDGE_NOISE = 200;

    private static final double INTERVAL_STDDEVS = 1.96;
    private static final double INTERVAL_ROUNDING = 2;

    private final History history;
    private final Rules rules;
    private final Keys keys;
    private final VerdictJudge verdicts;
    private final Expected certain;
    private final Expected doubtful;
    private final Findings findings;
    private final NavigableMap<Integer, Map<Integer, Row>> releases = new TreeMap<>();
    private final PossiblyKnownKeys known;

    ReleaseJudge(History history, Rules rules, Keys keys, VerdictJudge verdicts, Findings findings) {
        this.history = history;
        this.rules = rules;
        this.keys = keys;
        this.verdicts = verdicts;
        this.certain = verdicts.certain;
        this.doubtful = verdicts.doubtful;
        this.findings = findings;
        known = new PossiblyKnownKeys(
                keys,
                releases,
                history.knownKeyThresholds,
                (key, minute) -> mostCount(key, minute)
                        >= rules.kinds().get(keys.kindOf(key)).floor());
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
            IntStream.range(1, rules.kinds().size()).forEach(kind -> judgeRollupTotal(kind, minute, rows));
        });
        history.changes.forEach(this::judgeChange);
        history.sums.forEach((sum, via) -> {
            if (sum.given() != sum.ofRows()) {
                findings.add(P1_ONE_VALUE, via + " gave " + sum);
            }
        });
        Set<Selection> seen = new HashSet<>();
        history.listings.forEach((listing, via) -> {
            judgeListing(listing, via);
            if (listing.selection().order() != Order.ANY && !seen.add(listing.selection())) {
                findings.add(P1_ONE_VALUE, via + " differs from another of " + listing.selection());
            }
        });
    }

    private void judgeRow(Row row) {
        Kind kind = history.kindsByDay
                .getOrDefault(row.minute() / DAY_MINUTES, rules.kinds())
                .get(keys.kindOf(row.key()));
        long least = certain.count(row.key(), row.minute());
        long most = mostCount(row.key(), row.minute());
        boolean shown = row.count() != Row.NONE;
        if (shown != (row.listed() || !rules.hidesUnlisted())) {
            findings.add(shown ? P5_BUDGET : DOCUMENTED_ANSWERS, "against the rule for look-ups: " + describe(row));
        }
        double noise = rules.exact() ? 0 : Rules.MOST_STDDEVS * (shown ? row.stddev() : kind.mostStddev()) + 1;
        if (shown) {
            if (row.count() < least - noise || row.count() > most + noise) {
                findings.add(
                        P2_EXACTLY_ONCE,
                        describe(row) + ", but the verdicts give " + least + " to " + most
                                + (row.count() > most ? suspects(row) : ""));
            }
            if (row.stddev() < kind.leastStddev() || row.stddev() > kind.mostStddev()) {
                findings.add(P5_BUDGET, "a stddev that the day's plan does not have: " + describe(row));
            }
            double reach = INTERVAL_STDDEVS * row.stddev();
            if (Math.abs(row.count() - reach - row.low()) > INTERVAL_ROUNDING
                    || Math.abs(row.count() + reach - row.high()) > INTERVAL_ROUNDING) {
                findings.add(DOCUMENTED_ANSWERS, "not a 95% interval: " + describe(row));
            }
            if (rules.estimates() == (row.estimate() == Row.NONE)) {
                findings.add(DOCUMENTED_ANSWERS, "against the rule for estimates: " + describe(row));
            }
        }
        boolean opensDay = row.minute() % DAY_MINUTES == 0;
        Row before = opensDay ? null : find(row.minute() - 1, row.key());
        boolean newlyListed = row.listed() && (opensDay || (before != null && !before.listed()));
        boolean small = (row.listed() && most < kind.floor()) || (newlyListed && row.count() < kind.leastThreshold());
        if (small && !(rules.knownKeys() && known.mayExplain(row, newlyListed))) {
            findings.add(P5_BUDGET, "listed though too small: " + describe(row));
        }
        if (!row.listed() && least >= kind.floor() && (shown ? row.count() : least - noise) >= kind.mostThreshold()) {
            findings.add(P3_WHOLE_AND_IN_ORDER, "not listed though large enough: " + describe(row));
        }
        if (before != null && before.listed() && !row.listed()) {
            findings.add(P3_WHOLE_AND_IN_ORDER, "no longer listed: " + describe(row));
        }
    }

    private long mostCount(int key, int minute) {
        return certain.count(key, minute) + doubtful.count(key, minute) + verdicts.perhapsInRollup.count(key, minute);
    }

    /** No one key shows that a listener has overspent a rollup's points, but the sum of all does. */
    private void judgeRollupTotal(int kind, int minute, Map<Integer, Row> rows) {
        long published = 0;
        long most = -verdicts.beyondRollupPoints.count(kind, minute);
        for (int key : keys.whole(kind).keys()) {
            Row row = rows.get(key);
            published += row == null || row.count() == Row.NONE ? certain.count(key, minute) : row.count();
            most += mostCount(key, minute);
        }
        if (rules.exact() && published > most) {
            findings.add(
                    P4_CAPS,
                    "the rollup by %s holds %d events in %s, but its points pay for at most %d"
                            .formatted(rules.kinds().get(kind).fields(), published, History.startOf(minute), most));
        }
    }

    /** Only for the first violation, since it takes a pass over the refusals. */
    private String suspects(Row row) {
        return findings.counts().containsKey(P2_EXACTLY_ONCE)
                ? ""
                : "; refused were " + verdicts.suspects(row.key(), row.minute());
    }

    private void judgeNoise(int minute, Map<Integer, Row> rows) {
        if (rules.exact() || rules.hidesUnlisted() || rows.size() < KEYS_TO_JUDGE_NOISE) {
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

    private void judgeChange(Change change, String via) {
        int key = change.row().key();
        int dayEnd = change.since() / DAY_MINUTES * DAY_MINUTES + DAY_MINUTES - 1;
        Row before = find(change.since(), key);
        if (before == null || before.count() == Row.NONE) {
            return;
        }
        long expected = change.row().count() - before.count();
        for (; dayEnd < change.row().minute(); dayEnd += DAY_MINUTES) {
            Row last = find(dayEnd, key);
            if (last == null || last.count() == Row.NONE) {
                return;
            }
            expected += last.count();
        }
        if (expected != change.by()) {
            findings.add(P1_ONE_VALUE, via + " gave " + change + ", not " + expected + ", after " + describe(before));
        }
    }

    /** No listed key may be left out, unless a full ranking's rows are all at least as large. */
    private void judgeListing(Listing listing, String via) {
        Selection selection = listing.selection();
        Set<Integer> given = Set.copyOf(listing.keys());
        List<Long> scores = listing.keys().stream()
                .map(key -> score(selection, key))
                .filter(Objects::nonNull)
                .toList();
        long bar = listing.keys().size() < selection.limit()
                ? Long.MIN_VALUE
                : scores.size() < listing.keys().size() ? Long.MAX_VALUE : scores.getLast();
        for (int key : selection.scope().keys()) {
            Row row = find(selection.minute(), key);
            Long score = score(selection, key);
            if (row != null && row.listed() && !given.contains(key) && score != null && score > bar) {
                findings.add(P3_WHOLE_AND_IN_ORDER, via + " leaves out " + describe(row));
                break;
            }
        }
        boolean ordered = selection.limit() == Selection.WHOLE
                || scores.equals(
                        scores.stream().sorted(Comparator.reverseOrder()).toList());
        if (given.size() < listing.keys().size()
                || !ordered
                || !Set.copyOf(selection.scope().keys()).containsAll(given)) {
            findings.add(P3_WHOLE_AND_IN_ORDER, via + " repeats or misplaces a key: " + listing);
        }
    }

    /** What the key is ranked by, if that was seen. */
    private @Nullable Long score(Selection selection, int key) {
        Row row = find(selection.minute(), key);
        if (row == null || selection.order() != Order.BY_CHANGE) {
            return row == null ? null : row.count();
        }
        Row before = find(selection.since(), key);
        return before == null || before.count() == Row.NONE ? null : row.count() - before.count();
    }

    private @Nullable Row find(int minute, int key) {
        return releases.getOrDefault(minute, Map.of()).get(key);
    }

    private String describe(Row row) {
        return "%s in %s is %s (by %s)"
                .formatted(keys.fields(row.key()), History.startOf(row.minute()), row, history.rows.get(row));
    }
}
