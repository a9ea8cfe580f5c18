package hushcount.cli.read.postgres;

import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Looks up the named labels' tracks day by day, listed or not. The cluster limits such look-ups, so this goes in small steps between
 * the releases. Meanwhile the view shows the missing rows as unknown. Each method works within the caller's transaction.
 */
record LabelDays(Database database, Layout layout, Source source) {
    /** A release may have to wait for one step, and a token's limit lets so many keys through in five seconds. */
    private static final int KEYS_A_STEP = 1_000;

    private record Day(int first, int last) {}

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

    /** For a day whose listed rows have been copied. Days that were passed over get their place too, so that sums miss them. */
    void addDayEndingAt(int last) {
        int first = Minutes.firstOf(Minutes.day(last));
        database.update("""
                INSERT INTO label_days
                SELECT day, day + interval '1439 minutes'
                FROM generate_series((SELECT max(first_minute) FROM label_days), ?, interval '24 hours') day
                ON CONFLICT DO NOTHING""", first - 1);
        database.update("INSERT INTO label_days VALUES (?, ?) ON CONFLICT DO NOTHING", first, last);
        database.update(layout.sql("""
                INSERT INTO listed_keys
                SELECT {{key}} FROM daily_rows WHERE first_minute = ? EXCEPT SELECT * FROM listed_keys"""), first);
        long newValues = database.update(layout.sql("""
                INSERT INTO label_values
                SELECT true{{others}} FROM daily_rows WHERE first_minute = ? EXCEPT SELECT * FROM label_values"""), first);
        if (newValues > 0) {
            reopen();
        }
    }

    /** Has a day's rows fetched again. */
    void forget(int firstMinute) {
        database.update("DELETE FROM label_rows WHERE first_minute = ?", firstMinute);
        database.update("UPDATE label_days SET filled = false WHERE first_minute = ?", firstMinute);
    }

    /** The newest day comes first. Returns false if nothing was left to do. */
    boolean fillSome() {
        List<Day> open = database.query(
                row -> new Day(
                        Database.minuteIn(row, 1).orElseThrow(),
                        Database.minuteIn(row, 2).orElseThrow()),
                """
                SELECT first_minute, last_minute FROM label_days WHERE NOT filled AND EXISTS (SELECT FROM labels)
                ORDER BY first_minute DESC LIMIT 1""");
        open.forEach(this::fillSomeOf);
        return !open.isEmpty();
    }

    private void fillSomeOf(Day day) {
        List<List<String>> keys = missingOn(day);
        long before = rowsOn(day);
        Optional<Source.Rows> rows = keys.isEmpty() ? Optional.empty() : source.lookUp(keys, day.first, day.last);
        rows.ifPresent(found -> new FigureRows(database, layout).add("label_rows", day.first, day.last, found));
        long after = rowsOn(day);
        if (after > before) {
            System.err.println(
                    Minutes.formatDay(Minutes.day(day.first)) + " has " + after + " rows of the labels' tracks.");
        }
        // A day without any release gives no rows, however often it is asked.
        if (keys.size() < KEYS_A_STEP || after == before) {
            database.update("UPDATE label_days SET filled = true WHERE first_minute = ?", day.first);
        }
    }

    private long rowsOn(Day day) {
        return database.query(
                        row -> row.getLong(1), "SELECT count(*) FROM label_rows WHERE first_minute = ?", day.first)
                .getFirst();
    }

    private List<List<String>> missingOn(Day day) {
        return database.query(
                row -> {
                    List<String> key = new ArrayList<>();
                    for (int field = 1; field <= layout.fields().size(); field++) {
                        key.add(Text.original(row.getString(field)));
                    }
                    return key;
                },
                layout.sql("""
                        SELECT {{key}} FROM (SELECT {{item}} FROM catalogue_rows JOIN labels USING (label)) t CROSS JOIN label_values
                        EXCEPT SELECT {{key}} FROM label_rows WHERE first_minute = ?
                        """) + "LIMIT " + KEYS_A_STEP,
                day.first);
    }
}
