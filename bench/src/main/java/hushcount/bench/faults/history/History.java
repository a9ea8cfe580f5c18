package hushcount.bench.faults.history;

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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** All that the clients sent and got back. Minutes are counted from 1970, and keys and users are numbered. */
public final class History {
    public static final int NO_MINUTE = -1;
    public static final int MINUTE_MILLIS = 60_000;
    public static final int DAY_MINUTES = 1440;
    public static final String JAVA_CLIENT = "the Java client";

    /** An event on one of {@link Keys#CHOICES}. One that is not well formed is sent with empty fields. */
    public record Play(int id, int user, int key, long timeMillis, boolean wellFormed) {}

    public enum Status {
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

        public static Status named(String name) {
            return valueOf(name.toUpperCase(Locale.ROOT));
        }

        /** Whether it takes another attempt to learn if and when the event was counted. */
        public boolean leavesDoubt() {
            return this == RETRY || this == COMMITTED;
        }

        public boolean acknowledges() {
            return this == COUNTED || this == DUPLICATE;
        }
    }

    public record Result(Status status, int minute) {
        public static final Result UNKNOWN = new Result(Status.RETRY, NO_MINUTE);
    }

    /** What the checker knew at one instant: bounds on the cluster's clock, and the newest minute that it had read. */
    public record Moment(long nanos, long clockAtLeast, long clockAtMost, int published) {}

    public record Exchange(String via, Moment sent, Moment answered, List<Play> plays, List<Result> results) {
        public Span span() {
            return new Span(sent.nanos(), answered.nanos());
        }
    }

    public record Span(long fromNanos, long toNanos) {
        public boolean overlaps(Span other) {
            return fromNanos <= other.toNanos && other.fromNanos <= toNanos;
        }

        public double seconds() {
            return (toNanos - fromNanos) / 1e9;
        }

        /** By this machine's clock, to be held against a log of faults. */
        @Override
        public String toString() {
            Instant start = Instant.now().minusNanos(System.nanoTime() - fromNanos);
            return "from %s for %.1f s".formatted(start.truncatedTo(ChronoUnit.MILLIS), seconds());
        }
    }

    /** One ingest token's verdict totals, over all days. */
    public record Totals(String source, Span asked, Map<Status, Long> counts) {}

    public enum Reply {
        LATEST,
        FOUND,
        NOT_FOUND
    }

    /** What an answer said about whether a minute is published. */
    public record Read(String via, Moment sent, Moment answered, Reply reply, int minute) {}

    public record Row(
            int minute, int key, long count, double stddev, long low, long high, long estimate, boolean listed) {
        /** A number that the answer left out. */
        public static final long NONE = Long.MIN_VALUE;

        /** An estimate that is saturated and null. */
        static final long WITHHELD = NONE + 1;

        public static Row of(int minute, int key, JsonNode row, boolean listed) {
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

    public record Change(Row row, int since, long by) {}

    /** A look-up's sum over every key of one kind, and what its rows add up to. */
    public record Sum(int minute, int kind, long given, long ofRows) {}

    public enum Order {
        BY_COUNT,
        BY_CHANGE,
        /** The same in every answer. */
        FIXED,
        ANY
    }

    /** The listed keys that a download, a stream, a top or a request for risers asks for. */
    public record Selection(int minute, Keys.Scope scope, Order order, int since, int limit)
            implements Question.Wanted {
        public static final int WHOLE = Integer.MAX_VALUE;

        public static Selection whole(int minute, Keys.Scope scope, Order order) {
            return new Selection(minute, scope, order, NO_MINUTE, WHOLE);
        }
    }

    public record Listing(Selection selection, List<Integer> keys) {}

    /** Every disk was rolled back when no minute after this one had ended. */
    public record Rollback(int lastMinute, boolean statusExplains) {}

    /** A fault by its name, from when it struck. */
    public record Strike(String name, Span span) {}

    public final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    public final Queue<Read> reads = new ConcurrentLinkedQueue<>();

    /** Each distinct row, change, sum and listing, with where it was first seen. */
    public final Map<Row, String> rows = new ConcurrentHashMap<>();

    public final Map<Change, String> changes = new ConcurrentHashMap<>();
    public final Map<Sum, String> sums = new ConcurrentHashMap<>();
    public final Map<Listing, String> listings = new ConcurrentHashMap<>();

    /** Where a stream or a topic skipped or repeated a minute, or a marker did not fit its rows. */
    public final Queue<String> brokenFeeds = new ConcurrentLinkedQueue<>();

    /** Answers that the documented interface does not allow. */
    public final Queue<String> malformed = new ConcurrentLinkedQueue<>();

    /** What the cluster failed to do in time, though no fault stood in its way. */
    public final Queue<String> stalls = new ConcurrentLinkedQueue<>();

    /** Each distinct answer for the public parameters of the run's first day. */
    public final Map<JsonNode, String> plans = new ConcurrentHashMap<>();

    /** By day, for those whose plans state one. */
    public final Map<Integer, Double> knownKeyThresholds = new ConcurrentHashMap<>();

    /** The main key and the rollups of each day whose plan was read. */
    public final Map<Integer, List<Rules.Kind>> kindsByDay = new ConcurrentHashMap<>();

    /** From when each batch of a bulk load was due until its last verdict. */
    public final Queue<Span> bulkWaits = new ConcurrentLinkedQueue<>();

    /** From each minute's end until the checker first heard of its release. */
    public final Map<Integer, Span> releaseWaits = new ConcurrentHashMap<>();

    /** Reads that failed on one node, and then on the others that were tried. */
    public final Queue<Span> unmendedReads = new ConcurrentLinkedQueue<>();

    /** The faults that may cost only seconds. */
    public final Queue<Strike> mildFaults = new ConcurrentLinkedQueue<>();

    public final Queue<Totals> totals = new ConcurrentLinkedQueue<>();

    /** When some disk was emptied, put back, damaged or hung. Faults from outside are not among them. */
    public final Queue<Span> diskFaults = new ConcurrentLinkedQueue<>();

    /** Whether the checker caused all faults itself. */
    public volatile boolean knowsFaults;

    public volatile @Nullable Rollback rollback;

    /** For each watched process, the ends of the spans in which it missed no probe, by their starts. */
    private final Map<String, NavigableMap<Long, Long>> running = new ConcurrentHashMap<>();

    public void sawRunning(String process, Span span) {
        running.computeIfAbsent(process, _ -> new ConcurrentSkipListMap<>()).put(span.fromNanos(), span.toNanos());
    }

    public boolean ranThrough(String process, Span span) {
        NavigableMap<Long, Long> spans = running.get(process);
        Map.Entry<Long, Long> run = spans == null ? null : spans.floorEntry(span.fromNanos());
        return run != null && run.getValue() >= span.toNanos();
    }

    /** For each batch of a Java client. */
    public Stream<Span> clientWaits() {
        return Stream.concat(
                bulkWaits.stream(),
                exchanges.stream()
                        .filter(exchange -> exchange.via().equals(JAVA_CLIENT))
                        .map(Exchange::span));
    }

    public double lagSeconds(int minute) {
        return releaseWaits.getOrDefault(minute, new Span(0, 0)).seconds();
    }

    public void saw(Collection<Row> seen, String via) {
        seen.forEach(row -> rows.putIfAbsent(row, via));
    }

    public static int minuteOf(long millis) {
        return (int) (millis / MINUTE_MILLIS);
    }

    public static int minuteOf(String time) {
        return minuteOf(Instant.parse(time).toEpochMilli());
    }

    public static Instant startOf(int minute) {
        return Instant.ofEpochMilli((long) minute * MINUTE_MILLIS);
    }
}
