package hushcount.server.ledger.state;

import hushcount.server.ledger.table.ListenerDay;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;

/** The days whose listeners a shard still remembers: today, and around midnight its neighbours. */
final class Days {
    private record Day(int number, ListenerDay table) {}

    private final long salt;
    private Day[] days = {};

    Days(long salt) {
        this.salt = salt;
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

    /** That day's table, which is made if there is none. */
    ListenerDay open(int number) {
        for (int index = 0; index < days.length; index++) {
            if (day(index) == number) {
                return table(index);
            }
        }
        days = Arrays.copyOf(days, days.length + 1);
        days[days.length - 1] = new Day(number, new ListenerDay(salt));
        return table(days.length - 1);
    }

    /** All replicas of a child must agree on when a table is full, however each came by its listeners. */
    void writeWeights(ByteWriter out) {
        out.writeVarint(days.length);
        for (Day day : days) {
            out.writeInt(day.number()).writeLong(day.table().weight());
        }
    }

    void readWeights(ByteReader in) {
        for (int left = in.readCount(); left > 0; left--) {
            open(in.readInt()).setWeight(in.readLong());
        }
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
