package hushcount.cli.read.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Looks into a call to the database that takes long, over a second connection. No time limit could do that: a large statement takes
 * minutes, and a server that has lost its power is just as silent.
 */
final class StallWatch implements AutoCloseable {
    /** So a stall is reported after 20 s at most, and a lost connection given up within a minute. */
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(10);

    /** As long as PostgreSQL lets an export be idle between two statements. */
    static final Duration FROZEN_AFTER = Duration.ofMinutes(5);

    private static final String TOO_MANY_CONNECTIONS = "53300";

    private static final String WORK_OF_SESSION = """
            SELECT coalesce(wait_event_type || ' ' || wait_event, 'a long statement') FROM pg_stat_activity
            WHERE pid = ? AND state NOT LIKE 'idle%' AND wait_event IS DISTINCT FROM 'ClientRead'""";

    /** PostgreSQL lets no time limit end a COPY while that waits for data, so a frozen export would hold the cursor for ever. */
    private static final String OLD_COPIES = """
            SELECT pid, concat_ws(' ', pid, query_start, bytes_processed)
            FROM pg_stat_activity JOIN pg_stat_progress_copy USING (pid) JOIN pg_locks USING (pid)
            WHERE relation = to_regclass(?) AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND mode = 'RowShareLock' AND usename = current_user AND wait_event = 'ClientRead'
                AND query_start < now() - make_interval(secs => ?)""";

    /** @param process the server's, for the open transaction; 0 before that has begun */
    record Session(int process, String cursorTable) {
        static final Session UNKNOWN = new Session(0, "");
    }

    private final Address address;
    private final Duration frozenAfter;
    private final Runnable giveUp;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("stall-watch").daemon().factory());

    /** Odd during a call. */
    private final AtomicLong calls = new AtomicLong();

    private volatile Session session = Session.UNKNOWN;
    private volatile boolean hasGivenUp;
    private long lastSeenCall;
    private long lastLostCall;
    private List<String> lastSeenCopies = List.of();

    StallWatch(Address address, Duration frozenAfter, Runnable giveUp) {
        this.address = address;
        this.frozenAfter = frozenAfter;
        this.giveUp = giveUp;
        var _ = timer.scheduleWithFixedDelay(
                this::look, BETWEEN_LOOKS.toSeconds(), BETWEEN_LOOKS.toSeconds(), TimeUnit.SECONDS);
    }

    void nowIn(Session present) {
        session = present;
    }

    /** At the start of each call, and at its end. */
    void tick() {
        calls.incrementAndGet();
    }

    boolean hasGivenUp() {
        return hasGivenUp;
    }

    private void look() {
        long call = calls.get();
        boolean isLong = call % 2 == 1 && call == lastSeenCall;
        lastSeenCall = call;
        if (!isLong) {
            return;
        }
        String work = workOnServer();
        if (calls.get() != call) {
            return;
        }
        System.err.println("Still waiting for PostgreSQL: " + Objects.requireNonNullElse(work, "no answer"));
        // The answer may be on its way at one look.
        if (work == null && lastLostCall == call) {
            hasGivenUp = true;
            giveUp.run();
        }
        lastLostCall = work == null ? call : 0;
    }

    /** Null if the server cannot be reached, or is not working on the call. */
    private @Nullable String workOnServer() {
        try (Connection second = address.connect(BETWEEN_LOOKS);
                PreparedStatement question = second.prepareStatement(WORK_OF_SESSION)) {
            question.setInt(1, session.process);
            try (ResultSet row = question.executeQuery()) {
                return row.next() ? row.getString(1) + endFrozenExport(second) : null;
            }
        } catch (SQLException e) {
            return TOO_MANY_CONNECTIONS.equals(e.getSQLState()) ? e.getMessage() : null;
        }
    }

    /** One whose COPY is old, and has got nothing since the last look. Returns what to tell the user. */
    private String endFrozenExport(Connection second) throws SQLException {
        List<String> copies = new ArrayList<>();
        int frozen = 0;
        try (PreparedStatement question = second.prepareStatement(OLD_COPIES)) {
            question.setString(1, session.cursorTable);
            question.setLong(2, frozenAfter.toSeconds());
            try (ResultSet rows = question.executeQuery()) {
                while (rows.next()) {
                    copies.add(rows.getString(2));
                    frozen = lastSeenCopies.contains(rows.getString(2)) ? rows.getInt(1) : frozen;
                }
            }
        }
        lastSeenCopies = copies;
        if (frozen == 0) {
            return "";
        }
        try (PreparedStatement order = second.prepareStatement("SELECT pg_terminate_backend(?)")) {
            order.setInt(1, frozen);
            order.execute();
        }
        return ". Another export had stopped in the middle of a step, so its session was ended.";
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
