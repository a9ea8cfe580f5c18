package hushcount.cli.read.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Failure;
import hushcount.formats.Minutes;
import java.io.Serial;
import java.security.cert.CertificateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** One connection. In its transactions, the search path is the export's schema. */
final class Database implements AutoCloseable {
    /** The oldest that is tested. */
    private static final int LEAST_VERSION = 15;

    private static final int COPY_CHARACTERS = 1 << 16;

    /**
     * All for one transaction, since a pooler may give the next another session. The limits keep an exporter that hangs or vanishes from
     * blocking another, and replace the database's own, which are meant for short queries.
     */
    private static final String BEGIN = """
            BEGIN ISOLATION LEVEL READ COMMITTED;
            SET LOCAL idle_in_transaction_session_timeout = '5min';
            SET LOCAL statement_timeout = '30min';
            SET LOCAL lock_timeout = 0;
            SET LOCAL tcp_keepalives_idle = 30;
            SET LOCAL tcp_keepalives_interval = 10;
            SET LOCAL tcp_keepalives_count = 3;
            SELECT set_config('transaction_timeout', '0', true) WHERE current_setting('transaction_timeout', true) IS NOT NULL;
            """;

    /** A little longer than a statement may take. {@link StallWatch} notices a lost server long before. */
    private static final Duration SILENCE = Duration.ofMinutes(31);

    /** An error of the database or of the way to it. */
    static final class Trouble extends RuntimeException {
        @Serial
        private static final long serialVersionUID = 1;

        /** Classes of SQLSTATE: connections, rollbacks, lack of resources, shutdowns and timeouts. */
        private static final Set<String> PASSING = Set.of("08", "40", "53", "57");

        /** The server is a standby for now, or has ended a transaction or a wait for a lock at its time limit. */
        private static final Set<String> ALSO_PASSING = Set.of("25006", "25P03", "25P04", "55P03");

        /** The driver's own refusal to log in, as when it has no password. */
        private static final String REJECTED = "08004";

        private final String state;

        Trouble(String message, SQLException cause) {
            super("PostgreSQL: " + message, cause);
            state = Objects.requireNonNullElse(cause.getSQLState(), "08006");
        }

        boolean mayPass() {
            return ALSO_PASSING.contains(state)
                    || (!state.equals(REJECTED) && PASSING.stream().anyMatch(state::startsWith));
        }
    }

    private interface Work<T> {
        T run() throws SQLException;
    }

    interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private final Address address;
    private final Connection connection;
    private final StallWatch watch;

    /** As an identifier. It is empty until {@link #prepare} has chosen it. */
    private String schema = "";

    Database(Address address) {
        this(address, StallWatch.FROZEN_AFTER);
    }

    Database(Address address, Duration frozenAfter) {
        this.address = address;
        connection = connect(address);
        watch = new StallWatch(address, frozenAfter, this::abort);
    }

    private static Connection connect(Address address) {
        try {
            return address.connect(SILENCE);
        } catch (SQLException e) {
            // The driver has no state of its own for these, and its messages are translated.
            boolean isAboutTls = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                            .anyMatch(CertificateException.class::isInstance)
                    || String.valueOf(e.getMessage()).matches("(?si).*(SSL|hostnameverifier).*");
            String advice = isAboutTls && address.checksCertificateUnasked()
                    ? " The server's certificate is checked. Add sslrootcert=FILE to the URL to name its authority, or sslmode=prefer to do without."
                    : "";
            throw new Trouble(e.getMessage() + advice, e);
        }
    }

    /** Checks the server, and chooses the schema. One that the URL names is made if it is missing. */
    void prepare() {
        transact(() -> {
            if (attempt(() -> connection.getMetaData().getDatabaseMajorVersion()) < LEAST_VERSION
                    || !text("SHOW server_encoding").equals(Optional.of("UTF8"))) {
                throw new Failure("the database must run PostgreSQL " + LEAST_VERSION + " or later, and be in UTF8");
            }
            String name = Text.identifier(Optional.ofNullable(address.schema())
                    .or(() -> text("SELECT current_schema()"))
                    .orElseThrow(() -> new Failure("name a schema in the URL, with currentSchema=NAME")));
            lockForCreation();
            if (text("SELECT to_regnamespace(?)", name).isEmpty()) {
                script("CREATE SCHEMA " + name + "; GRANT USAGE ON SCHEMA " + name + " TO PUBLIC");
            }
            schema = name;
            return true;
        });
    }

    /** Until the transaction ends, so that two exporters do not both create the same thing. */
    void lockForCreation() {
        script("SELECT pg_advisory_xact_lock(hashtext('hushcount export'))");
    }

    <T> T transact(Supplier<T> work) {
        watch.nowIn(StallWatch.Session.UNKNOWN);
        // With the temporary schema last, no reader's own table can stand in for one of these in a function.
        script(BEGIN + (schema.isEmpty() ? "" : "SET LOCAL search_path = " + schema + ", pg_temp"));
        watch.nowIn(new StallWatch.Session(
                query(row -> row.getInt(1), "SELECT pg_backend_pid()").getFirst(),
                (schema.isEmpty() ? "" : schema + ".") + "hushcount_export"));
        T result;
        try {
            result = work.get();
        } catch (Failure e) {
            // The cluster failed, and the connection serves the next try. After any other fault it is closed.
            script("ROLLBACK");
            throw e;
        }
        script("COMMIT");
        return result;
    }

    void script(String statements) {
        attempt(() -> {
            try (Statement statement = connection.createStatement()) {
                statement.setEscapeProcessing(false);
                return statement.execute(statements);
            }
        });
    }

    /** Returns the number of rows that it changed. An {@link Integer} among the values is a minute. */
    long update(String sql, Object... values) {
        return attempt(() -> {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                bind(statement, values);
                return statement.executeLargeUpdate();
            }
        });
    }

    <T> List<T> query(RowReader<T> reader, String sql, Object... values) {
        return attempt(() -> {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                bind(statement, values);
                try (ResultSet rows = statement.executeQuery()) {
                    List<T> read = new ArrayList<>();
                    while (rows.next()) {
                        read.add(reader.read(rows));
                    }
                    return read;
                }
            }
        });
    }

    /** The first row's first column, unless that is null. */
    Optional<String> text(String sql, Object... values) {
        return query(row -> Optional.ofNullable(row.getString(1)), sql, values).stream()
                .findFirst()
                .flatMap(first -> first);
    }

    Optional<Integer> minute(String sql, Object... values) {
        return query(row -> minuteIn(row, 1), sql, values).stream().findFirst().flatMap(first -> first);
    }

    static Optional<Integer> minuteIn(ResultSet row, int column) throws SQLException {
        return Optional.ofNullable(row.getTimestamp(column))
                .map(time -> Minutes.of(time.toInstant().toEpochMilli()));
    }

    private static void bind(PreparedStatement statement, Object[] values) throws SQLException {
        for (int at = 0; at < values.length; at++) {
            if (values[at] instanceof Integer minute) {
                statement.setObject(
                        at + 1,
                        Instant.ofEpochMilli(Minutes.startMillis(minute)).atOffset(ZoneOffset.UTC));
            } else {
                statement.setString(at + 1, Text.stored(values[at].toString()));
            }
        }
    }

    /** Adds the rows that the producer gives, with a cell for each of the table's columns. */
    void copy(String table, Consumer<Consumer<List<@Nullable Object>>> producer) {
        CopyIn copy = attempt(
                () -> connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN"));
        StringBuilder lines = new StringBuilder();
        try {
            producer.accept(cells -> {
                appendLine(lines, cells);
                if (lines.length() > COPY_CHARACTERS) {
                    send(lines, copy);
                }
            });
        } catch (Failure e) {
            attempt(() -> {
                copy.cancelCopy();
                return true;
            });
            throw e;
        }
        send(lines, copy);
        attempt(copy::endCopy);
    }

    private void send(StringBuilder lines, CopyIn copy) {
        byte[] bytes = lines.toString().getBytes(UTF_8);
        lines.setLength(0);
        attempt(() -> {
            copy.writeToCopy(bytes, 0, bytes.length);
            return true;
        });
    }

    /** In COPY's text format. */
    private static void appendLine(StringBuilder line, List<@Nullable Object> cells) {
        for (Object cell : cells) {
            if (cell instanceof String text) {
                line.append(Text.stored(text)
                        .replace("\\", "\\\\")
                        .replace("\t", "\\t")
                        .replace("\n", "\\n")
                        .replace("\r", "\\r"));
            } else {
                line.append(cell == null ? "\\N" : cell);
            }
            line.append('\t');
        }
        line.setCharAt(line.length() - 1, '\n');
    }

    private <T> T attempt(Work<T> work) {
        watch.tick();
        try {
            return work.run();
        } catch (SQLException e) {
            throw new Trouble(
                    watch.hasGivenUp() ? "the connection has fallen silent" : String.valueOf(e.getMessage()), e);
        } finally {
            watch.tick();
        }
    }

    /** The server rolls back what is not committed. Unlike a polite close, this cannot wait for a call or a COPY that is under way. */
    private void abort() {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            throw new Trouble(String.valueOf(e.getMessage()), e);
        }
    }

    @Override
    public void close() {
        watch.close();
        abort();
    }
}
