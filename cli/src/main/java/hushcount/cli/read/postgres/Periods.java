package hushcount.cli.read.postgres;

import hushcount.cli.read.postgres.Period.Kind;
import hushcount.formats.Minutes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Makes the tables' hours and days equal to the cluster's. Each method works within the caller's transaction. */
record Periods(Database database, Layout layout, Source source, Optional<LabelDays> labelDays) {
    /**
     * A row of {@code hushcount_periods}.
     *
     * @param copiedAt the cluster's newest release when it was copied
     * @param stale whether the cluster may show other keys of it since then
     */
    record Copy(Period period, int copiedAt, boolean stale) {
        /**
         * A period is marked as delayed only once its held events arrive, which may take a day. So it is copied again after an hour,
         * and whenever its age has doubled, until a copy was made a day after its end.
         */
        boolean isDueAt(int cursor) {
            int age = copiedAt - period.last();
            return stale || (age <= Minutes.PER_DAY && cursor - copiedAt >= Math.max(Period.HOUR, age));
        }
    }

    /** By the numbers of their days. */
    Map<Integer, List<Copy>> copies() {
        return database
                .query(
                        row -> new Copy(
                                new Period(
                                        Kind.valueOf(row.getString(1)),
                                        Database.minuteIn(row, 2).orElseThrow(),
                                        Database.minuteIn(row, 3).orElseThrow()),
                                Database.minuteIn(row, 4).orElseThrow(),
                                row.getBoolean(5)),
                        "SELECT kind, first_minute, last_minute, copied_at, stale FROM hushcount_periods")
                .stream()
                .collect(Collectors.groupingBy(copy -> copy.period.day()));
    }

    /** Copies those of a day's periods up to the cursor that the tables lack, or hold up to another minute. */
    void complete(ClusterDays.Day day, int cursor, int now) {
        List<Copy> copies = copies().getOrDefault(day.number(), List.of());
        lacking(day, copies, cursor).forEach(period -> copy(period, copies, now));
    }

    private static List<Period> lacking(ClusterDays.Day day, List<Copy> copies, int cursor) {
        List<Period> held = copies.stream().map(Copy::period).toList();
        return day.periodsUpTo(cursor).stream()
                .filter(period -> !held.contains(period))
                .toList();
    }

    /** Takes one step towards the cluster's account of a day. Returns false if the tables agree with it. */
    boolean mend(ClusterDays.Day day, List<Copy> copies, int cursor, int now) {
        List<Period> wanted = day.periodsUpTo(day.last());
        List<Period> surplus = copies.stream()
                .map(Copy::period)
                .filter(held -> day.isSettled() && wanted.stream().noneMatch(held::hasPlaceOf))
                .toList();
        surplus.forEach(this::remove);
        Optional<Period> next = lacking(day, copies, cursor).stream()
                .findFirst()
                .or(() -> copies.stream()
                        .filter(copy -> copy.isDueAt(cursor) && wanted.contains(copy.period))
                        .map(Copy::period)
                        .findFirst());
        next.ifPresent(period -> copy(period, copies, now));
        return !surplus.isEmpty() || next.isPresent();
    }

    private void remove(Period period) {
        deleteRowsOf(period);
        database.update(
                "DELETE FROM hushcount_periods WHERE kind = ? AND first_minute = ?", period.kind(), period.first());
        if (period.kind() == Kind.DAILY) {
            labelDays.ifPresent(days -> days.forget(period));
        }
    }

    private void deleteRowsOf(Period period) {
        database.update("DELETE FROM " + period.kind().table + " WHERE first_minute = ?", period.first());
    }

    private void copy(Period period, List<Copy> copies, int now) {
        boolean isStaleDay = period.kind() == Kind.DAILY
                && copies.stream().anyMatch(copy -> copy.stale && copy.period.hasPlaceOf(period));
        Optional<String> before = isStaleDay ? digestOf(period) : Optional.empty();
        deleteRowsOf(period);
        new FigureRows(database, layout).add(period.kind().table, period, source.listed(period));
        database.update("""
                INSERT INTO hushcount_periods VALUES (?, ?, ?, ?) ON CONFLICT (kind, first_minute)
                DO UPDATE SET last_minute = excluded.last_minute, copied_at = excluded.copied_at, stale = false""", period.kind(), period.first(), period.last(), now);
        // A key that any hour has listed is among the day's, so the hours can have changed only if the day has.
        if (isStaleDay && !digestOf(period).equals(before)) {
            database.update(
                    "UPDATE hushcount_periods SET stale = true WHERE kind = 'HOURLY' AND first_minute BETWEEN ? AND ?",
                    period.first(),
                    period.last());
        }
        if (period.kind() == Kind.DAILY) {
            labelDays.ifPresent(days -> days.follow(period));
        }
    }

    private Optional<String> digestOf(Period day) {
        return database.text(layout.sql("""
                SELECT sum(hashtextextended(ROW({{key}}, count)::text, 0)) FROM daily_rows WHERE first_minute = ?"""), day.first());
    }

    /** Has each day copied again, and the hours of days that have not ended. */
    void markStale() {
        database.script("""
                UPDATE hushcount_periods p SET stale = true
                WHERE NOT stale AND (kind = 'DAILY' OR NOT EXISTS (
                    SELECT FROM hushcount_periods WHERE kind = 'DAILY' AND first_minute = date_trunc('day', p.first_minute, 'UTC')));
                UPDATE hushcount_export SET latest_is_stale = true""");
    }
}
