package hushcount.cli.read.postgres;

import hushcount.formats.Minutes;
import hushcount.server.read.release.PublishedDays;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the tables of one key should hold, by the cluster's account of its days. */
record ClusterDays(PublishedDays account, NavigableMap<Integer, Day> byNumber) {
    /**
     * A day that has a release.
     *
     * @param key null if the day lacks the tables' key
     */
    record Day(int first, int last, PublishedDays.Outline outline, PublishedDays.@Nullable Key key) {
        int number() {
            return Minutes.day(first);
        }

        /** The key's newest release up to a minute, if the day has one that can be read. */
        Optional<Integer> releaseUpTo(int minute) {
            if (key == null || outline.givenUp()) {
                return Optional.empty();
            }
            int end = Math.min(minute, last);
            return Optional.of(end - (end + 1) % key.minutesPerRelease()).filter(release -> release >= first);
        }

        boolean canGive(Period period) {
            return releaseUpTo(period.last()).equals(Optional.of(period.last()));
        }

        /** Its hours that have ended by a minute, in order, and then the day itself if that has. */
        List<Period> periodsUpTo(int minute) {
            List<Period> periods = new ArrayList<>();
            releaseUpTo(last).ifPresent(end -> {
                for (int hour = first - first % Period.HOUR; hour <= end && hasHours(); hour += Period.HOUR) {
                    periods.add(Period.Kind.HOURLY.endingAt(Math.min(end, hour + Period.HOUR - 1)));
                }
                periods.add(Period.Kind.DAILY.endingAt(end));
            });
            periods.removeIf(period -> period.last() > minute || !(period.isFull() || outline.ended()));
            return periods;
        }

        private boolean hasHours() {
            return key != null && key.minutesPerRelease() <= Period.HOUR;
        }

        /** Whether the cluster's account of it is the last word, so that the tables must hold nothing more of it. */
        boolean isSettled() {
            return outline.ended() && !outline.givenUp();
        }
    }

    static ClusterDays of(PublishedDays account, List<String> fields) {
        NavigableMap<Integer, Day> days = new TreeMap<>();
        for (PublishedDays.Outline outline : account.days()) {
            Day day = new Day(
                    minuteOf(outline.firstMinute()),
                    minuteOf(outline.lastMinute()),
                    outline,
                    outline.keys().stream()
                            .filter(key -> Set.copyOf(key.fields()).equals(Set.copyOf(fields)))
                            .findFirst()
                            .orElse(null));
            days.put(day.number(), day);
        }
        return new ClusterDays(account, days);
    }

    static int minuteOf(String time) {
        return Minutes.of(Instant.parse(time).toEpochMilli());
    }

    Optional<Day> holding(int minute) {
        return Optional.ofNullable(byNumber.get(Minutes.day(minute)));
    }

    Optional<Day> newest() {
        return byNumber.reversed().values().stream().findFirst();
    }

    /** The day of the first release after a minute. */
    Optional<Day> goingOnAfter(int minute) {
        return byNumber.tailMap(Minutes.day(minute)).values().stream()
                .filter(day -> day.last > minute)
                .findFirst();
    }

    boolean hasKeyFrom(Day first) {
        return byNumber.tailMap(first.number()).values().stream().anyMatch(day -> day.key != null);
    }

    boolean canGive(Period period) {
        return holding(period.first()).filter(day -> day.canGive(period)).isPresent();
    }

    /** The key's newest running total up to a minute. A daily rollup's is of the day before. */
    Optional<Period> totalUpTo(int minute) {
        return byNumber.headMap(Minutes.day(minute), true).reversed().values().stream()
                .flatMap(day -> day.releaseUpTo(minute).stream())
                .findFirst()
                .map(Period.Kind.LATEST::endingAt);
    }

    boolean hasExpired(int day) {
        return dayOf(account.expiredThrough()).filter(last -> day <= last).isPresent();
    }

    Optional<Integer> inDoubt() {
        return dayOf(account.inDoubt());
    }

    private static Optional<Integer> dayOf(@Nullable String date) {
        return Optional.ofNullable(date)
                .map(text -> Math.toIntExact(LocalDate.parse(text).toEpochDay()));
    }
}
