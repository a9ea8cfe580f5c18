package hushcount.cli.read.postgres;

import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Looks up the named labels' tracks day by day, listed or not. The cluster limits such look-ups, so this goes in small steps between
 * the releases. Meanwhile the view shows the missing rows as unknown. Each method works within the caller's transaction.
 */
record LabelDays(Database database, Layout layout, Source source) {
    /** A release may have to wait for one step, and a token's limit lets so many keys through in five seconds. */
    private static final int KEYS_A_STEP = 1_000;

    void name(List<String> labels) {
        for (String label : labels) {
            if (database.update("INSERT INTO labels VALUES (?) ON CONFLICT DO NOTHING", label) > 0) {
                reopen();
            }
        }
    }

    /** Has every day checked for missing rows, since the present catalogue decides whose a track was on earlier days too. */
    void reopen() {
        database.update("UPDATE label_days SET filled = false WHERE filled");
    }

    /** Days without rows get their place too, from the tables' first day on, so that sums miss them. */
    void addDaysBefore(int day) {
        database.update("""
                INSERT INTO label_days
                SELECT day, day + interval '1439 minutes' FROM generate_series(
                    (SELECT date_trunc('day', min(first_minute), 'UTC') FROM hushcount_periods), ?, interval '24 hours') day
                EXCEPT SELECT first_minute, first_minute + interval '1439 minutes' FROM label_days""", Minutes.firstOf(day) - 1);
    }

    /** For a day whose listed rows have just been copied, for the first time or again. */
    void follow(Period period) {
        boolean isAsBefore = database.minute(
                        "SELECT last_minute FROM label_days WHERE first_minute = ?", period.first())
                .equals(Optional.of(period.last()));
        if (!isAsBefore || !renewDelayMarks(period)) {
            forget(period);
        }
        database.update(layout.sql("""
                INSERT INTO listed_keys
                SELECT {{key}} FROM daily_rows WHERE first_minute = ? EXCEPT SELECT * FROM listed_keys"""), period.first());
        long newValues = database.update(layout.sql("""
                INSERT INTO label_values
                SELECT true{{others}} FROM daily_rows WHERE first_minute = ? EXCEPT SELECT * FROM label_values"""), period.first());
        if (newValues > 0) {
            reopen();
        }
    }

    /** Has a day's rows fetched again. */
    void forget(Period day) {
        database.update("DELETE FROM label_rows WHERE first_minute = ?", day.first());
        database.update("""
                INSERT INTO label_days VALUES (?, ?)
                ON CONFLICT (first_minute) DO UPDATE SET last_minute = excluded.last_minute, filled = false""", day.first(), day.last());
    }

    /** All tracks of a region share its mark, so one of them is looked up for each. Returns false if a mark has changed. */
    private boolean renewDelayMarks(Period period) {
        Map<List<String>, Boolean> marks = new HashMap<>();
        database.query(row -> Map.entry(layout.keyIn(row), row.getBoolean("delayed")), layout.sql("""
                        SELECT DISTINCT ON (delayed{{others}}) {{key}}, delayed FROM label_rows
                        WHERE first_minute = ? AND delayed IS NOT NULL AND {{item}} IN (SELECT {{item}} FROM catalogue_rows)"""), period.first())
                .forEach(row -> marks.put(row.getKey(), row.getValue()));
        List<Source.Row> fresh = new ArrayList<>();
        marks.keySet().stream()
                .gather(Gatherers.windowFixed(KEYS_A_STEP))
                .forEach(keys -> source.lookUp(keys, period).ifPresent(rows -> rows.forEach(fresh::add)));
        if (fresh.stream()
                .anyMatch(row -> !Objects.equals(
                        marks.get(layout.keyIn(row.cells())),
                        row.cells().path("delayed").asBoolean(false)))) {
            return false;
        }
        fresh.stream()
                .map(row -> row.cells().path("delayed_as_of").asString(""))
                .filter(time -> !time.isEmpty())
                .findFirst()
                .ifPresent(time -> database.update("""
                        UPDATE label_rows SET delayed_as_of = ?::timestamptz
                        WHERE first_minute = ? AND delayed_as_of < ?::timestamptz""", time, period.first(), time));
        return true;
    }

    /** The numbers of the days that may lack rows. */
    Set<Integer> unfilled() {
        return Set.copyOf(database.query(
                row -> Minutes.day(Database.minuteIn(row, 1).orElseThrow()),
                "SELECT first_minute FROM label_days WHERE NOT filled AND EXISTS (SELECT FROM labels)"));
    }

    /** Returns false if the cluster cannot give the day, whose rows then stay unknown. */
    boolean fillSome(ClusterDays.Day day, int cursor) {
        Optional<Period> whole = day.periodsUpTo(cursor).stream()
                .filter(period -> period.kind() == Period.Kind.DAILY)
                .findFirst();
        whole.ifPresent(
                period -> fillSomeOf(period, Objects.requireNonNull(day.key()).filteredBy()));
        return whole.isPresent();
    }

    private void fillSomeOf(Period day, List<String> filteredBy) {
        List<List<String>> keys = missingOn(day);
        long before = rowsOn(day);
        FigureRows figures = new FigureRows(database, layout);
        for (List<List<String>> alike : apartBy(filteredBy, keys)) {
            source.lookUp(alike, day)
                    .ifPresentOrElse(
                            rows -> figures.add("label_rows", day, rows),
                            () -> figures.addUnknown("label_rows", day, alike));
        }
        long after = rowsOn(day);
        if (after > before) {
            System.err.println(Minutes.formatDay(day.day()) + " has " + after + " rows of the labels' tracks.");
        }
        if (keys.size() < KEYS_A_STEP || after == before) {
            database.update("UPDATE label_days SET filled = true WHERE first_minute = ?", day.first());
        }
    }

    /** One value that the day's filter leaves out refuses a whole look-up, so each is asked for by itself. */
    private Collection<List<List<String>>> apartBy(List<String> filteredBy, List<List<String>> keys) {
        return keys.stream()
                .collect(Collectors.groupingBy(key -> filteredBy.stream()
                        .filter(layout.fields()::contains)
                        .map(field -> key.get(layout.fields().indexOf(field)))
                        .toList()))
                .values();
    }

    private long rowsOn(Period day) {
        return database.query(
                        row -> row.getLong(1), "SELECT count(*) FROM label_rows WHERE first_minute = ?", day.first())
                .getFirst();
    }

    private List<List<String>> missingOn(Period day) {
        return database.query(layout::keyIn, layout.sql("""
                        SELECT {{key}} FROM (SELECT {{item}} FROM catalogue_rows JOIN labels USING (label)) t CROSS JOIN label_values
                        EXCEPT SELECT {{key}} FROM label_rows WHERE first_minute = ?
                        """) + "LIMIT " + KEYS_A_STEP, day.first());
    }
}
