package hushcount.bench.faults;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** All that the clients sent and got back. Minutes are counted from 1970, and keys and users are numbered. */
final class History {
    static final int NO_MINUTE = -1;
    static final int MINUTE_MILLIS = 60_000;
    static final int DAY_MINUTES = 1440;

    /** An event. One that is not well formed is sent with an empty track. */
    record Play(int id, int user, int key, long timeMillis, boolean wellFormed) {}

    enum Status {
        COUNTED,
        DUPLICATE,
        LATE,
        EARLY,
        CAPPED,
        INVALID,
        /** Also an answer that never came: the event may be counted, even much later. */
        RETRY;

        boolean acknowledges() {
            return this == COUNTED || this == DUPLICATE;
        }
    }

    record Result(Status status, int minute) {
        static final Result UNKNOWN = new Result(Status.RETRY, NO_MINUTE);
    }

    /** What the checker knew at one instant: bounds on the cluster's clock, and the newest minute that it had read. */
    record Moment(long nanos, long clockAtLeast, long clockAtMost, int published) {}

    record Exchange(String via, Moment sent, Moment answered, List<Play> plays, List<Result> results) {}

    enum Reply {
        LATEST,
        FOUND,
        NOT_FOUND
    }

    /** What an answer said about whether a minute is published. */
    record Read(String via, Moment sent, Moment answered, Reply reply, int minute) {}

    record Row(int minute, int key, long count, double stddev, boolean listed) {}

    /** The keys of a download, or of a top with a limit, in their order. */
    record Listing(int minute, int limit, List<Integer> keys) {
        static final int WHOLE = Integer.MAX_VALUE;
    }

    /** Every disk was rolled back when no minute after this one had ended. */
    record Rollback(int lastMinute, boolean statusExplains) {}

    final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    final Queue<Read> reads = new ConcurrentLinkedQueue<>();

    /** Each distinct row and listing, with where it was first seen. */
    final Map<Row, String> rows = new ConcurrentHashMap<>();

    final Map<Listing, String> listings = new ConcurrentHashMap<>();

    /** Answers that the documented interface does not allow. */
    final Queue<String> malformed = new ConcurrentLinkedQueue<>();

    /** What the cluster failed to do in time, though no fault stood in its way. */
    final Queue<String> stalls = new ConcurrentLinkedQueue<>();

    volatile @Nullable Rollback rollback;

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
