package hushcount.server.ledger.legacy.judge;

import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.server.ledger.legacy.table.ListenerDay;
import hushcount.server.ledger.state.Standing;
import hushcount.server.store.Scratch;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The days whose listeners a shard still remembers: today, and around midnight its neighbours. */
final class Days {
    private record Day(int number, ListenerDay table) {}

    private final long salt;
    private final Scratch scratch;
    private Day[] days = {};

    Days(long salt, Scratch scratch) {
        this.scratch = scratch;
        this.salt = salt;
    }

    Days none() {
        return new Days(salt, scratch);
    }

    /** The latest day with a table; 0 if there is none. */
    int last() {
        return Arrays.stream(days).mapToInt(Day::number).max().orElse(0);
    }

    int size() {
        return days.length;
    }

    int day(int index) {
        return days[index].number();
    }

    ListenerDay table(int index) {
        return days[index].table();
    }

    long bytes() {
        return Arrays.stream(days).mapToLong(day -> day.table().bytes()).sum();
    }

    long archivedBytes() {
        return Arrays.stream(days).mapToLong(day -> day.table().archivedBytes()).sum();
    }

    long heldArchiveBytes() {
        return Arrays.stream(days)
                .mapToLong(day -> day.table().heldArchiveBytes())
                .sum();
    }

    ListenerDay get(int number) {
        return Objects.requireNonNull(find(number));
    }

    /** That day's table, which is made if there is none. */
    ListenerDay open(int number, Parameters parameters, HashRange range) {
        ListenerDay table = find(number);
        return table == null ? add(number, ListenerDay.empty(salt, scratch, parameters, range)) : table;
    }

    @Nullable
    ListenerDay find(int number) {
        for (Day day : days) {
            if (day.number() == number) {
                return day.table();
            }
        }
        return null;
    }

    private ListenerDay add(int number, ListenerDay table) {
        days = Arrays.copyOf(days, days.length + 1);
        days[days.length - 1] = new Day(number, table);
        return table;
    }

    void writeLayouts(ByteWriter out) {
        out.writeVarint(days.length);
        for (Day day : days) {
            day.table().writeLayout(out.writeInt(day.number()));
        }
    }

    void readLayouts(ByteReader in) {
        for (int left = in.readCount(); left > 0; left--) {
            add(in.readInt(), ListenerDay.readLayout(salt, scratch, in));
        }
    }

    /**
     * Lets go of what the shard's time has made needless. Where ids expire, one does so once the whole minute in which it was counted is
     * behind the horizon, so the event itself is late by then.
     */
    void follow(Standing now) {
        for (Day day : days) {
            day.table().expireIdsBefore(Minutes.of(now.horizonMillis()) - Minutes.firstOf(day.number()));
            if (day.number() < Minutes.day(now.openMinute())) {
                day.table().keepOnlyIds();
            }
        }
    }

    void narrowTo(HashRange range) {
        Arrays.stream(days).forEach(day -> day.table().narrowTo(range));
    }

    boolean tidy() {
        return Arrays.stream(days).anyMatch(day -> day.table().tidy());
    }

    /** Returns whether there was anything to forget. */
    boolean forgetBefore(int firstKept) {
        List<Day> old =
                Arrays.stream(days).filter(day -> day.number() < firstKept).toList();
        old.forEach(day -> day.table().close());
        days = Arrays.stream(days).filter(day -> !old.contains(day)).toArray(Day[]::new);
        return !old.isEmpty();
    }
}
