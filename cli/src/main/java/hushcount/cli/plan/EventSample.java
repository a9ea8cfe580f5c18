package hushcount.cli.plan;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import hushcount.cli.api.Failure;
import hushcount.cli.send.Destination;
import hushcount.cli.send.Receipt;
import hushcount.cli.send.Refusals;
import hushcount.cli.send.Row;
import hushcount.cli.send.Totals;
import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.wire.SipHash;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gathers real events by listener and day. When they grow too many, it drops half of the listeners, whole. */
final class EventSample implements Destination {
    // An event is one long for each key index. From the top: its minute of the day, its key's hash, its group.
    private static final int KEY_BITS = 52;
    static final int GROUP_MASK = 0xFF;

    /** Gives a row's keys, from {@link #keyOf}. */
    interface Keys {
        long[] of(Row row);
    }

    private final Keys keys;
    /** The keys of one event. */
    private final int width;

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
        long[] events = {};
        int size;
        long rows;
    }

    /** The rows hold {@link Parameters#fields}. */
    EventSample(Parameters parameters, int mostEvents, Refusals refusals) {
        List<String> fields = parameters.fields();
        int[][] keyFields = parameters.keys().stream()
                .map(key -> key.fields().stream()
                        .filter(fields::contains)
                        .mapToInt(fields::indexOf)
                        .toArray())
                .toArray(int[][]::new);
        int[] groupFields =
                parameters.estimation().by().stream().mapToInt(fields::indexOf).toArray();
        this.mostEvents = mostEvents;
        this.refusals = refusals;
        width = keyFields.length;
        keys = row -> {
            int group = group(hash(row, groupFields));
            long[] ofRow = new long[keyFields.length];
            Arrays.setAll(ofRow, keyIndex -> keyOf(hash(row, keyFields[keyIndex]), group));
            return ofRow;
        };
    }

    /** Each of a row's keys, of which there may be none, becomes an event of its own. */
    EventSample(Keys keys, int mostEvents, Refusals refusals) {
        this.keys = keys;
        this.mostEvents = mostEvents;
        this.refusals = refusals;
        width = 1;
    }

    static long keyOf(long hash, int group) {
        return (hash >>> (Long.SIZE - KEY_BITS) & ~GROUP_MASK) | group;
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
        day.rows++;
        long[] ofRow = keys.of(row);
        int at = day.size * width;
        if (at + ofRow.length > day.events.length) {
            day.events = Arrays.copyOf(day.events, 2 * (at + ofRow.length));
        }
        for (long key : ofRow) {
            day.events[at++] = (long) Minutes.ofDay(minute) << KEY_BITS | key;
        }
        day.size += ofRow.length / width;
        keptEvents += ofRow.length / width;
        while (keptEvents > mostEvents) {
            halvings++;
            kept.keySet().removeIf(each -> !isKept(each.listener));
            keptEvents = kept.values().stream().mapToInt(each -> each.size).sum();
        }
    }

    @Override
    public CompletableFuture<Receipt> flush() throws IOException {
        refusals.flush();
        return Receipt.FINAL.atOnce();
    }

    long read() {
        return read.get();
    }

    long invalid() {
        return invalid;
    }

    /** The day with the most events, as a sample of so many listeners; if null, of just those in the input. */
    Audience busiestDay(@Nullable Long listeners) {
        Map.Entry<Integer, Long> busiest = busiest();
        List<long[]> days = kept.entrySet().stream()
                .filter(entry -> entry.getKey().day == busiest.getKey())
                .sorted(Comparator.comparingLong(entry -> entry.getKey().listener))
                .map(entry -> inOrder(entry.getValue()))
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
        long all = listeners == null ? inInput : listeners;
        return new Audience(
                new Recorded(days, width, 0, groups.size()),
                all,
                busiest.getValue().doubleValue() * (double) all / (double) inInput,
                origin);
    }

    /** Of the sampled listeners on the busiest day, whether the events have keys or not. */
    List<Long> eventsOfEachListener() {
        int day = busiest().getKey();
        return kept.entrySet().stream()
                .filter(entry -> entry.getKey().day == day)
                .map(entry -> entry.getValue().rows)
                .toList();
    }

    /** Refuses an input in which one listener could have decided which others are in {@link #busiestDay}. */
    void requireUncut(@Nullable Long listeners) {
        Map<Integer, Long> byDay = kept.keySet().stream().collect(groupingBy(ListenerDay::day, counting()));
        long onBusiest = byDay.getOrDefault(busiest().getKey(), 0L);
        String reason = "kept shares are private only if they are measured on all of one day's input, but ";
        if (halvings > 0) {
            throw new Failure(reason + "it has more events than --sample. Raise that, or give only the listeners"
                    + " whose ids hash to some fixed part");
        }
        if (byDay.values().stream().filter(count -> count >= onBusiest).count() > 1) {
            throw new Failure(reason + "another day has as many listeners as the busiest. Give one day");
        }
        if (listeners != null && listeners < onBusiest) {
            throw new Failure(reason + "it has more listeners than --listeners");
        }
    }

    private Map.Entry<Integer, Long> busiest() {
        return eventsByDay.entrySet().stream()
                .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry::getKey))
                .orElseThrow(() -> new Failure("there is no valid event"));
    }

    private boolean isKept(long listener) {
        return Long.numberOfTrailingZeros(listener) >= halvings;
    }

    private long[] inOrder(Events day) {
        return IntStream.range(0, day.size)
                .boxed()
                .sorted(Comparator.comparingLong(event -> day.events[event * width]))
                .flatMapToLong(event -> Arrays.stream(day.events, event * width, (event + 1) * width))
                .toArray();
    }

    private int group(long group) {
        if (groups.size() <= GROUP_MASK) {
            groups.putIfAbsent(group, groups.size());
        }
        // Groups that show up after the first 256 are small, and share the last number.
        return groups.getOrDefault(group, GROUP_MASK);
    }

    private static long hash(Row row, int[] fields) {
        long hash = 0;
        for (int field : fields) {
            hash = hash(hash, row, Row.FIRST_FIELD + field);
        }
        return hash;
    }

    private static long hash(long before, Row row, int column) {
        return SipHash.hash64(before, 0, row.array(column), row.offset(column), row.length(column));
    }

    /** @param width the longs of one event */
    private record Recorded(List<long[]> days, int width, int keyIndex, int groups) implements Population {
        private static final long KEY_MASK = (1L << KEY_BITS) - 1;

        @Override
        public int listeners() {
            return days.size();
        }

        @Override
        public int groupOf(long key) {
            return (int) key & GROUP_MASK;
        }

        @Override
        public Optional<Population> byRollup(Parameters parameters, int rollup) {
            boolean grouped = parameters.estimation().groups(parameters.keys().get(rollup));
            return Optional.of(new Recorded(days, width, rollup, grouped ? groups : 1));
        }

        @Override
        public Reader reader() {
            // A key that is not grouped is the same key in every group.
            long mask = groups > 1 ? KEY_MASK : KEY_MASK & ~GROUP_MASK;
            return (listener, diary) -> {
                long[] day = days.get(listener);
                for (int at = 0; at < day.length; at += width) {
                    int minute = (int) (day[at] >>> KEY_BITS);
                    if (keyIndex == 0) {
                        diary.add(minute, day[at] & KEY_MASK);
                    } else {
                        diary.add(minute, day[at + keyIndex] & mask, day[at] & KEY_MASK);
                    }
                }
            };
        }
    }
}
