package hushcount.bench.faults;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** All that the clients sent and got back. Minutes are counted from 1970, and keys and users are numbered. */
final class History {
    static final int NO_MINUTE = -1;
    static final int MINUTE_MILLIS = 60_000;
    static final int DAY_MINUTES = 1440;

    /** An event on one of {@link Keys#CHOICES}. One that is not well formed is sent with empty fields. */
    record Play(int id, int user, int key, long timeMillis, boolean wellFormed) {}

    enum Status {
        COUNTED,
        DUPLICATE,
        LATE,
        EARLY,
        CAPPED,
        INVALID,
        /** Acknowledged to the Kafka connector, which does not pass on the minute. */
        COMMITTED,
        /** Also an answer that never came: the event may be counted, even much later. */
        RETRY;

        static Status named(String name) {
            return valueOf(name.toUpperCase(Locale.ROOT));
        }

        /** Whether it takes another attempt to learn if and when the event was counted. */
        boolean leavesDoubt() {
            return this == RETRY || this == COMMITTED;
        }

        boolean acknowledges() {
            return this == COUNTED || this == DUPLICATE;
        }
    }

    record Result(Status status, int minute) {
        static final Result UNKNOWN = new Result(Status.RETRY, NO_MINUTE);
    }

    /** What the checker knew at one instant: bounds on the cluster's clock, and the newest minute that it had read. */
    record Moment(long nanos, long clockAtLeast, long clockAtMost, int published) {}

    record Exchange(String via, Moment sent, Moment answered, List<Play> plays, List<Result> results) {
        Span span() {
            return new Span(sent.nanos(), answered.nanos());
        }
    }

    record Span(long fromNanos, long toNanos) {
        boolean overlaps(Span other) {
            return fromNanos <= other.toNanos && other.fromNanos <= toNanos;
        }

        /** By this machine's clock, to be held against a log of faults. */
        @Override
        public String toString() {
            Instant start = Instant.now().minusNanos(System.nanoTime() - fromNanos);
            return "from %s for %.1f s".formatted(start.truncatedTo(ChronoUnit.MILLIS), (toNanos - fromNanos) / 1e9);
        }
    }

    /** One ingest token's verdict totals, over all days. */
    record Totals(String source, Span asked, Map<Status, Long> counts) {}

    enum Reply {
        LATEST,
        FOUND,
        NOT_FOUND
    }

    /** What an answer said about whether a minute is published. */
    record Read(String via, Moment sent, Moment answered, Reply reply, int minute) {}

    record Row(int minute, int key, long count, double stddev, long low, long high, long estimate, boolean listed) {
        /** A number that the answer left out. */
        static final long NONE = Long.MIN_VALUE;

        /** An estimate that is saturated and null. */
        static final long WITHHELD = NONE + 1;

        static Row of(int minute, int key, JsonNode row, boolean listed) {
            return new Row(
                    minute,
                    key,
                    number(row, "count"),
                    row.hasNonNull("stddev") ? row.required("stddev").asDouble() : NONE,
                    number(row, "low"),
                    number(row, "high"),
                    row.path("saturated").asBoolean(false) && !row.hasNonNull("estimate")
                            ? WITHHELD
                            : number(row, "estimate"),
                    listed);
        }

        private static long number(JsonNode row, String column) {
            return row.hasNonNull(column) ? row.required(column).asLong() : NONE;
        }
    }

    record Change(Row row, int since, long by) {}

    /** A look-up's sum over every key of one kind, and what its rows add up to. */
    record Sum(int minute, int kind, long given, long ofRows) {}

    enum Order {
        BY_COUNT,
        BY_CHANGE,
        /** The same in every answer. */
        FIXED,
        ANY
    }

    /** The listed keys that a download, a stream, a top or a request for risers asks for. */
    record Selection(int minute, Keys.Scope scope, Order order, int since, int limit) implements Question.Wanted {
        static final int WHOLE = Integer.MAX_VALUE;

        static Selection whole(int minute, Keys.Scope scope, Order order) {
            return new Selection(minute, scope, order, NO_MINUTE, WHOLE);
        }
    }

    record Listing(Selection selection, List<Integer> keys) {}

    /** Every disk was rolled back when no minute after this one had ended. */
    record Rollback(int lastMinute, boolean statusExplains) {}

    final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    final Queue<Read> reads = new ConcurrentLinkedQueue<>();

    /** Each distinct row, change, sum and listing, with where it was first seen. */
    final Map<Row, String> rows = new ConcurrentHashMap<>();

    final Map<Change, String> changes = new ConcurrentHashMap<>();
    final Map<Sum, String> sums = new ConcurrentHashMap<>();
    final Map<Listing, String> listings = new ConcurrentHashMap<>();

    /** Where a stream or a topic skipped or repeated a minute, or a marker did not fit its rows. */
    final Queue<String> brokenFeeds = new ConcurrentLinkedQueue<>();

    /** Answers that the documented interface does not allow. */
    final Queue<String> malformed = new ConcurrentLinkedQueue<>();

    /** What the cluster failed to do in time, though no fault stood in its way. */
    final Queue<String> stalls = new ConcurrentLinkedQueue<>();

    /** Each distinct answer for the public parameters of the run's first day. */
    final Map<JsonNode, String> plans = new ConcurrentHashMap<>();

    final Queue<Totals> totals = new ConcurrentLinkedQueue<>();

    /** When some disk was emptied, put back, damaged or hung. Faults from outside are not among them. */
    final Queue<Span> diskFaults = new ConcurrentLinkedQueue<>();

    /** Whether the checker caused all faults itself. */
    volatile boolean knowsFaults;

    volatile @Nullable Rollback rollback;

    /** For each watched process, the ends of the spans in which it missed no probe, by their starts. */
    private final Map<String, NavigableMap<Long, Long>> running = new ConcurrentHashMap<>();

    void sawRunning(String process, Span span) {
        running.computeIfAbsent(process, _ -> new ConcurrentSkipListMap<>()).put(span.fromNanos(), span.toNanos());
    }

    boolean ranThrough(String process, Span span) {
        NavigableMap<Long, Long> spans = running.get(process);
        Map.Entry<Long, Long> run = spans == null ? null : spans.floorEntry(span.fromNanos());
        return run != null && run.getValue() >= span.toNanos();
    }

    void saw(Collection<Row> seen, String via) {
        seen.forEach(row -> rows.putIfAbsent(row, via));
    }

    static int minuteOf(long millis) {
        return (int) (millis / MINUTE_MILLIS);
    }

    static int minuteOf(String time) {
        return minuteOf(Instant.parse(time).toEpochMilli());
    }

    static Instant startOf(int minute) {
        return Instant.ofEpochMilli((long) minute * MINUTE_MILLIS);
    }
}
