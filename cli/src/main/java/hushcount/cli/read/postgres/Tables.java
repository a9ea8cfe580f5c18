package hushcount.cli.read.postgres;

import hushcount.formats.Minutes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves the tables from one whole state to the next. Each step is one transaction, which locks the cursor and then reads from the
 * database what is left to do. So a step that is repeated, or that another exporter has taken, changes nothing.
 */
final class Tables {
    static final int HOUR = 60;

    private enum Kind {
        HOURLY("hourly_rows", HOUR),
        DAILY("daily_rows", Minutes.PER_DAY);

        final String table;
        final int minutes;

        Kind(String table, int minutes) {
            this.table = table;
            this.minutes = minutes;
        }
    }

    private record Copied(Kind kind, int first, int last) {}

    private final Database database;
    private final Source source;
    private final FigureRows figures;
    private final CatalogueCopy catalogue;
    private final Layout layout;
    private final Optional<LabelDays> labelDays;

    Tables(Database database, Layout layout, Source source, List<String> labels) {
        this.database = database;
        this.layout = layout;
        this.source = source;
        figures = new FigureRows(database, layout);
        catalogue = new CatalogueCopy(database, layout, source);
        labelDays = Optional.of(new LabelDays(database, layout, source)).filter(_ -> layout.goesByCatalogue());
        database.prepare();
        layout.install(database);
        step(() -> {
            labelDays.ifPresent(days -> days.name(labels));
            return true;
        });
    }

    /** The last minute that has been dealt with. */
    Optional<Integer> cursor() {
        return database.minute("SELECT last_minute FROM hushcount_export");
    }

    /**
     * Moves the cursor to a minute. The caller must stop at the end of every hour, but may pass over other minutes, whose rows would
     * only be replaced. Returns false if the cursor was there already.
     *
     * @param published the last published minute up to it, if the caller has seen one since its last step
     */
    boolean advance(int minute, @Nullable Integer published) {
        return step(() -> {
            if (cursor().filter(cursor -> cursor >= minute).isPresent()) {
                return false;
            }
            copyCatalogue();
            Optional<Integer> before = database.minute("SELECT last_release FROM hushcount_export");
            Optional<Integer> ofThisDay = Optional.ofNullable(published)
                    .or(() -> before)
                    .filter(last -> Minutes.day(last) == Minutes.day(minute));
            ofThisDay.ifPresent(release -> {
                // After an unpublished minute its day has no more releases.
                boolean cutShort = release < minute;
                if (before.filter(old -> old >= release).isEmpty()) {
                    replaceLatest(release, cutShort);
                }
                for (Kind kind : Kind.values()) {
                    if (cutShort || (release + 1) % kind.minutes == 0) {
                        close(kind, release, cutShort);
                    }
                }
            });
            database.update("UPDATE hushcount_export SET last_minute = ?", minute);
            return true;
        });
    }

    private void replaceLatest(int release, boolean mayBeGone) {
        Source.Period today = Source.Period.dayUpTo(release);
        source.listed(today, mayBeGone).ifPresent(rows -> {
            database.update("DELETE FROM latest_rows");
            figures.add("latest_rows", today.first(), release, rows);
        });
        database.update("UPDATE hushcount_export SET last_release = ?", release);
    }

    private void close(Kind kind, int release, boolean cutShort) {
        int first = release - release % kind.minutes;
        String find = "SELECT last_minute FROM hushcount_periods WHERE kind = ? AND first_minute = ?";
        if (database.minute(find, kind, first).isPresent()) {
            return;
        }
        int latest = source.latest();
        int last = release;
        int endOfEarlierHour = release - release % HOUR - 1;
        // An hourly rollup's last release on an abandoned day is earlier than the cluster's.
        if (!replace(new Copied(kind, first, last), cutShort) && cutShort && endOfEarlierHour > first) {
            last = replace(new Copied(kind, first, endOfEarlierHour), true) ? endOfEarlierHour : last;
        }
        database.update("INSERT INTO hushcount_periods VALUES (?, ?, ?, ?)", kind, first, last, latest);
        if (kind == Kind.DAILY && labelDays.isPresent()) {
            labelDays.get().addDayEndingAt(last);
        }
    }

    /** Returns false, and leaves the rows alone, if the cluster has none for the period. */
    private boolean replace(Copied period, boolean mayBeGone) {
        Optional<Source.Rows> rows = source.listed(new Source.Period(period.first, period.last, false), mayBeGone);
        rows.ifPresent(found -> {
            database.update("DELETE FROM " + period.kind.table + " WHERE first_minute = ?", period.first);
            figures.add(period.kind.table, period.first, period.last, found);
        });
        return rows.isPresent();
    }

    /** For changes that come while no release does. */
    void refreshCatalogue() {
        step(() -> {
            copyCatalogue();
            return true;
        });
    }

    private void copyCatalogue() {
        if (catalogue.refresh()) {
            labelDays.ifPresent(LabelDays::reopen);
        }
    }

    /** Does a little of the work that can wait. Returns false if there was none. */
    boolean tidy() {
        return step(() -> labelDays.map(LabelDays::fillSome).orElse(false) || renewDelayMarks());
    }

    void tidyAll() {
        boolean more = true;
        while (more) {
            more = tidy();
        }
    }

    /**
     * A period is marked as delayed only once its held events arrive, which may take a day. So it is copied again after an hour, and
     * whenever its age has doubled, until a copy was made a day after its end.
     */
    private boolean renewDelayMarks() {
        List<Copied> due = database.query(
                row -> new Copied(
                        Kind.valueOf(row.getString(1)),
                        Database.minuteIn(row, 2).orElseThrow(),
                        Database.minuteIn(row, 3).orElseThrow()),
                """
                SELECT kind, first_minute, p.last_minute FROM hushcount_periods p, hushcount_export e
                WHERE copied_at - p.last_minute <= interval '24 hours'
                    AND e.last_minute - copied_at >= greatest(interval '1 hour', copied_at - p.last_minute)
                ORDER BY first_minute DESC LIMIT 1""");
        for (Copied period : due) {
            int latest = source.latest();
            Optional<String> marksBefore = delayedValuesIn(period);
            if (replace(period, true) && !delayedValuesIn(period).equals(marksBefore)) {
                labelDays.ifPresent(days -> days.forget(period.first));
            }
            database.update("""
                    UPDATE hushcount_periods SET copied_at = greatest(?, (SELECT last_minute FROM hushcount_export))
                    WHERE kind = ? AND first_minute = ?""", latest, period.kind, period.first);
        }
        return !due.isEmpty();
    }

    /** The regions, say, in which a day is marked. Labels have no rows of hours. */
    private Optional<String> delayedValuesIn(Copied period) {
        return period.kind == Kind.HOURLY ? Optional.empty() : database.text(layout.sql("""
                        SELECT array_agg(DISTINCT ROW(true{{others}})::text) FROM daily_rows
                        WHERE first_minute = ? AND delayed"""), period.first);
    }

    private boolean step(BooleanSupplier work) {
        AtomicBoolean result = new AtomicBoolean();
        database.transact(() -> {
            database.script("SELECT FROM hushcount_export FOR UPDATE");
            result.set(work.getAsBoolean());
        });
        return result.get();
    }
}
