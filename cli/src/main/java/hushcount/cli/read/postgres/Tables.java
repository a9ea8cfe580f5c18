package hushcount.cli.read.postgres;

import hushcount.cli.api.Failure;
import hushcount.formats.Minutes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the tables from one whole state to the next. Each step is one transaction. It locks the cursor, asks the cluster for its days,
 * and compares them with what the database holds. Nothing is remembered between steps, so it does not matter who took the last one, or
 * whether a failover has undone it.
 *
 * <p>A day that the cluster can give becomes equal to the cluster's. One that it has deleted or lost stays as it is.
 */
final class Tables {
    private final Database database;
    private final Layout layout;
    private final Source source;
    private final Periods periods;
    private final Optional<LabelDays> labelDays;
    private final List<String> labels;
    private final @Nullable Integer fromDay;
    private final Set<String> said = new HashSet<>();

    /** @param fromDay as {@code --from} names it. It can make the tables begin earlier, and accepts the lack of expired days before it. */
    Tables(Database database, Layout layout, Source source, List<String> labels, @Nullable Integer fromDay) {
        this.database = database;
        this.layout = layout;
        this.source = source;
        this.labels = labels;
        this.fromDay = fromDay;
        labelDays = Optional.of(new LabelDays(database, layout, source)).filter(_ -> layout.goesByCatalogue());
        periods = new Periods(database, layout, source, labelDays);
        new Installer(database, layout).install(periods::markStale);
    }

    /** The newest release that has been dealt with. */
    Optional<Integer> cursor() {
        return database.transact(() -> stored("last_minute"));
    }

    private Optional<Integer> stored(String column) {
        return database.minute("SELECT " + column + " FROM hushcount_export");
    }

    private <T> T step(Function<ClusterDays, T> work) {
        return database.transact(() -> {
            database.script("SELECT FROM hushcount_export FOR UPDATE");
            Optional<Integer> known = stored("first_day").map(Minutes::day);
            Optional<Integer> firstDay =
                    Stream.concat(known.stream(), Stream.ofNullable(fromDay)).min(Integer::compare);
            ClusterDays days = ClusterDays.of(source.days(firstDay.orElse(0)), layout.fields());
            new SameCluster(database, layout, source).require(days, periods);
            firstDay.or(() -> days.newest().map(ClusterDays.Day::number))
                    .filter(day -> !known.equals(Optional.of(day)))
                    .ifPresent(day -> {
                        database.update("UPDATE hushcount_export SET first_day = ?", Minutes.firstOf(day));
                        days.byNumber().headMap(day).clear();
                    });
            return work.apply(days);
        });
    }

    /**
     * Moves the cursor to the end of the next hour, or to the newest release if that comes first. The minutes between would only be
     * replaced. Returns the new cursor, or nothing if there was no release to move to.
     */
    Optional<Integer> advance() {
        return step(days -> stored("last_minute")
                .or(() -> stored("first_day").map(first -> first - 1))
                .flatMap(cursor -> advanceFrom(cursor, days)));
    }

    private Optional<Integer> advanceFrom(int cursor, ClusterDays days) {
        if (days.hasExpired(Minutes.day(cursor + 1)) && (fromDay == null || days.hasExpired(fromDay))) {
            throw new Failure("the tables need %s, and the days through %s are past the retention. Give a later --from."
                    .formatted(Minutes.format(cursor + 1), days.account().expiredThrough()));
        }
        Optional<ClusterDays.Day> next = days.goingOnAfter(cursor)
                .filter(day -> days.hasKeyFrom(day) || stored("last_release").isEmpty());
        return next.map(day -> {
            int first = Math.max(cursor + 1, day.first());
            int target = day.releaseUpTo(day.last()).isEmpty()
                    ? day.last()
                    : Math.min(day.last(), first - first % Period.HOUR + Period.HOUR - 1);
            copyCatalogue(days);
            if (day.key() == null || day.outline().givenUp()) {
                sayOnce("%s gets no more rows: %s."
                        .formatted(
                                Minutes.formatDay(day.number()),
                                day.key() == null ? "it lacks the key " + keyName() : "a part of it was given up"));
            } else {
                day.releaseUpTo(target)
                        .filter(release -> release > cursor)
                        .ifPresent(release -> replaceLatest(Period.Kind.LATEST.endingAt(release)));
                database.update("UPDATE hushcount_export SET last_release = ?", target);
            }
            // An abandoned day is known to have ended only after its last release, which the cursor may have reached by
            // then.
            Stream.concat(days.holding(cursor).stream(), Stream.of(day))
                    .distinct()
                    .forEach(reached -> periods.complete(reached, target, newestIn(days, target)));
            labelDays.ifPresent(all -> all.addDaysBefore(day.number()));
            database.update("UPDATE hushcount_export SET last_minute = ?", target);
            return target;
        });
    }

    private static int newestIn(ClusterDays days, int cursor) {
        return Math.max(cursor, days.newest().map(ClusterDays.Day::last).orElse(cursor));
    }

    private void replaceLatest(Period total) {
        database.update("DELETE FROM latest_rows");
        new FigureRows(database, layout).add("latest_rows", total, source.listed(total));
        database.update("UPDATE hushcount_export SET latest_is_stale = false");
    }

    /** For the changes that come while no release does, or while one cannot be copied. */
    void refreshCatalogue() {
        step(days -> {
            copyCatalogue(days);
            return true;
        });
    }

    private void copyCatalogue(ClusterDays days) {
        boolean hasChanged = new CatalogueCopy(database, layout, source).refresh();
        // Second, since an incident names a track only once the token has its record.
        new IncidentCopy(database, layout, source).refresh(daysHeldOnlyHere(days));
        if (hasChanged) {
            labelDays.ifPresent(LabelDays::reopen);
            // The cluster shows a token the rows that the present catalogue allows, on earlier days too.
            boolean sawAndSeesAhead = days.account().seesAhead()
                    && database.text("SELECT 1 FROM hushcount_export WHERE sees_ahead")
                            .isPresent();
            if (layout.isScopedByCatalogue() || (layout.hasNames() && !sawAndSeesAhead)) {
                periods.markStale();
            }
            database.update(
                    "UPDATE hushcount_export SET sees_ahead = ?::boolean",
                    days.account().seesAhead());
        }
        periods.markChecked();
        labelDays.ifPresent(all -> all.name(labels));
        days.byNumber().values().stream()
                .flatMap(day -> Stream.ofNullable(day.key()))
                .map(key -> !key.fromCatalogue())
                .reduce(Boolean::logicalAnd)
                .ifPresent(fromEvents -> database.update(
                        "UPDATE hushcount_export SET names_from_events = ?::boolean AND names_from_events IS NOT FALSE",
                        fromEvents));
        // A dump holds a dropped role as its number, which another role may have on the next server.
        database.update("DELETE FROM readers WHERE reader::oid NOT IN (SELECT oid FROM pg_roles)");
    }

    private Set<Integer> daysHeldOnlyHere(ClusterDays days) {
        Stream<Integer> ends = Stream.concat(
                periods.copies().values().stream()
                        .flatMap(List::stream)
                        .map(copy -> copy.period().last()),
                stored("last_release").stream());
        return ends.filter(end -> days.holding(end)
                        .filter(day -> end <= day.last() && !day.outline().givenUp())
                        .isEmpty())
                .map(Minutes::day)
                .collect(Collectors.toSet());
    }

    /** Does a little of the work behind the cursor, the newest day's first. Returns false if there was none. */
    boolean tidy() {
        return step(days -> stored("last_minute")
                .map(cursor -> mendLatest(days) || mendSomeDay(days, cursor))
                .orElse(false));
    }

    private boolean mendLatest(ClusterDays days) {
        Optional<Integer> release = stored("last_release");
        Optional<Integer> cutBackTo = release.flatMap(held -> days.holding(held)
                .filter(day -> day.isSettled() && day.last() < held)
                .map(ClusterDays.Day::last));
        boolean isStale = database.text("SELECT 1 FROM hushcount_export WHERE latest_is_stale")
                .isPresent();
        Optional<Period> total = release.filter(held -> cutBackTo.isPresent()
                        || (isStale
                                && days.holding(held)
                                        .filter(day -> held <= day.last())
                                        .isPresent()))
                .flatMap(days::totalUpTo);
        total.ifPresent(this::replaceLatest);
        cutBackTo.ifPresent(last -> database.update("UPDATE hushcount_export SET last_release = ?", last));
        return total.isPresent();
    }

    private boolean mendSomeDay(ClusterDays days, int cursor) {
        Map<Integer, List<Periods.Copy>> copies = periods.copies();
        Set<Integer> unfilled = labelDays.map(LabelDays::unfilled).orElse(Set.of());
        for (ClusterDays.Day day : days.byNumber().reversed().values()) {
            if (periods.mend(day, copies.getOrDefault(day.number(), List.of()), cursor, newestIn(days, cursor))) {
                labelDays.ifPresent(all -> all.addDaysBefore(Minutes.day(cursor)));
                return true;
            }
            if (unfilled.contains(day.number()) && labelDays.orElseThrow().fillSome(day, cursor)) {
                return true;
            }
        }
        return false;
    }

    /**
     * For when nothing is left to do. It fails if the cluster no longer has the tables' key, and else returns why the tables are not
     * whole yet, if they are not.
     */
    Optional<String> requireKeyAndFindGap() {
        record Findings(Optional<ClusterDays.Day> withoutKey, Optional<String> gap) {}
        Findings found = step(days -> {
            Optional<ClusterDays.Day> withoutKey = days.newest()
                    .filter(day -> day.key() == null && stored("last_release").isPresent());
            // Or the last totals of the old key would pass for today's.
            withoutKey.ifPresent(_ -> database.update("DELETE FROM latest_rows"));
            return new Findings(withoutKey, gapIn(days));
        });
        found.withoutKey.ifPresent(day -> {
            String keys = day.outline().keys().stream()
                    .map(key -> String.join(",", key.fields()))
                    .collect(Collectors.joining(" and "));
            throw new Failure(("%s has no key %s, but %s. These tables keep the earlier days."
                            + " For the later ones, name another schema in the URL, with currentSchema=NAME.")
                    .formatted(Minutes.formatDay(day.number()), keyName(), keys));
        });
        return found.gap;
    }

    private Optional<String> gapIn(ClusterDays days) {
        Optional<Integer> first = stored("first_day");
        if (first.isEmpty()) {
            return Optional.of("Nothing is published yet.");
        }
        return days.inDoubt()
                .filter(day -> day >= Minutes.day(first.get()))
                .filter(day -> periods.copies().getOrDefault(day, List.of()).stream()
                        .noneMatch(copy -> copy.period().kind() == Period.Kind.DAILY))
                .map(day ->
                        "The tables lack %s, and perhaps earlier days: the cluster cannot yet tell what it has published of them. See 'hushcount status'."
                                .formatted(Minutes.formatDay(day)));
    }

    private String keyName() {
        return String.join(",", layout.fields());
    }

    void sayOnce(String note) {
        if (said.add(note)) {
            System.err.println(note);
        }
    }
}
