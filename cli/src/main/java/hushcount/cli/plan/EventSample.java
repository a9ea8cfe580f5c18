package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.cli.send.Destination;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.Row;
import hushcount.cli.send.Totals;
import hushcount.server.config.Minutes;
import hushcount.wire.SipHash;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Gathers real events by listener and day. When they grow too many, it drops half of the listeners, whole. */
final class EventSample implements Destination {
    // An event is one long. From the top: its minute of the day, its key's hash, its group.
    private static final int KEY_BITS = 52;
    private static final int GROUP_MASK = 0xFF;

    private final int keyFields;
    private final int[] groupFields;
    private final int mostEvents;
    private final Refusals refusals;
    private final Map<ListenerDay, Events> kept = new HashMap<>();
    private final Map<Long, Integer> groups = new HashMap<>();
    private final Map<Integer, Long> eventsByDay = new HashMap<>();
    private final AtomicLong read = new AtomicLong();
    private long invalid;
    private int keptEvents;
    private int halvings;

    private record ListenerDay(long listener, int day) {}

    private static final class Events {
        long[] events = new long[4];
        int size;
    }

    /** The rows hold the fields of the key, of which {@code groupBy} are those that estimates go by. */
    EventSample(List<String> key, List<String> groupBy, int mostEvents, Refusals refusals) {
        keyFields = key.size();
        groupFields = groupBy.stream().mapToInt(key::indexOf).toArray();
        this.mostEvents = mostEvents;
        this.refusals = refusals;
    }

    @Override
    public void add(Row row) throws IOException {
        read.incrementAndGet();
        if (row.problem() != null) {
            invalid++;
            refusals.add(row.asInvalid());
            return;
        }
        int minute = Minutes.of(row.timeMillis());
        eventsByDay.merge(Minutes.day(minute), 1L, Long::sum);
        long listener = hash(0, row, Row.USER);
        if (!isKept(listener)) {
            return;
        }
        Events day = kept.computeIfAbsent(new ListenerDay(listener, Minutes.day(minute)), _ -> new Events());
        if (day.size == day.events.length) {
            day.events = Arrays.copyOf(day.events, 2 * day.size);
        }
        day.events[day.size++] = (long) Minutes.ofDay(minute) << KEY_BITS | key(row);
        keptEvents++;
        while (keptEvents > mostEvents) {
            halvings++;
            kept.keySet().removeIf(each -> !isKept(each.listener));
            keptEvents = kept.values().stream().mapToInt(each -> each.size).sum();
        }
    }

    @Override
    public CompletableFuture<?> flush() throws IOException {
        refusals.flush();
        return CompletableFuture.completedFuture(null);
    }

    long read() {
        return read.get();
    }

    long invalid() {
        return invalid;
    }

    /** The day with the most events, as a sample of so many listeners; if null, of just those in the input. */
    Audience busiestDay(@Nullable Long listeners) {
        Map.Entry<Integer, Long> busiest = eventsByDay.entrySet().stream()
                .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry::getKey))
                .orElseThrow(() -> new Failure("there is no valid event"));
        List<long[]> days = kept.entrySet().stream()
                .filter(entry -> entry.getKey().day == busiest.getKey())
                .sorted(Comparator.comparingLong(entry -> entry.getKey().listener))
                .map(entry -> Arrays.stream(entry.getValue().events, 0, entry.getValue().size)
                        .sorted()
                        .toArray())
                .toList();
        if (days.isEmpty()) {
            throw new Failure("a few users have millions of events each. Is the field 'user' the listener's id?");
        }
        long inInput = (long) days.size() << halvings;
        if (listeners != null && listeners < days.size()) {
            days = days.subList(0, listeners.intValue());
        }
        String origin = "the %s events of %s%s"
                .formatted(
                        Totals.grouped(busiest.getValue()),
                        Minutes.formatDay(busiest.getKey()),
                        eventsByDay.size() > 1 ? ", the busiest of " + eventsByDay.size() + " days in the input" : "");
        return new Audience(new Recorded(days, groups.size()), listeners == null ? inInput : listeners, origin);
    }

    private boolean isKept(long listener) {
        return Long.numberOfTrailingZeros(listener) >= halvings;
    }

    private long key(Row row) {
        long key = 0;
        for (int field = 0; field < keyFields; field++) {
            key = hash(key, row, Row.FIRST_FIELD + field);
        }
        long group = 0;
        for (int field : groupFields) {
            group = hash(group, row, Row.FIRST_FIELD + field);
        }
        if (groups.size() <= GROUP_MASK) {
            groups.putIfAbsent(group, groups.size());
        }
        // Groups that show up after the first 256 are small, and share the last number.
        return (key >>> (Long.SIZE - KEY_BITS) & ~GROUP_MASK) | groups.getOrDefault(group, GROUP_MASK);
    }

    private static long hash(long before, Row row, int column) {
        return SipHash.hash64(before, 0, row.array(column), row.offset(column), row.length(column));
    }

    private record Recorded(List<long[]> days, int groups) implements Population {
        @Override
        public int listeners() {
            return days.size();
        }

        @Override
        public int groupOf(long key) {
            return (int) key & GROUP_MASK;
        }

        @Override
        public Reader reader() {
            return (listener, diary) -> {
                for (long event : days.get(listener)) {
                    diary.add((int) (event >>> KEY_BITS), event & (1L << KEY_BITS) - 1);
                }
            };
        }
    }
}
