package hushcount.cli.read.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Failure;
import hushcount.formats.Minutes;
import java.io.Serial;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;
import org.postgresql.copy.CopyIn;

/** One connection, whose search path is the export's schema. */
final class Database implements AutoCloseable {
    /** The oldest that is tested. */
    private static final int LEAST_VERSION = 15;

    private static final int COPY_CHARACTERS = 1 << 16;

    /** An exporter that hangs or vanishes must not keep another from taking over for ever. */
    private static final String SESSION = """
            SET idle_in_transaction_session_timeout = '5min';
            SET statement_timeout = '30min';
            SET tcp_keepalives_idle = 30;
            SET tcp_keepalives_interval = 10;
            SET tcp_keepalives_count = 3;
            SET default_transaction_isolation = 'read committed'
            """;

    /** A little longer than a statement may take. */
    private static final int SILENCE_SECONDS = 31 * 60;

    /** An error of the database or of the way to it. */
    static final class Trouble extends RuntimeException {
        @Serial
        private static final long serialVersionUID = 1;

        /** Classes of SQLSTATE: connections, rollbacks, lack of resources, shutdowns and timeouts. */
        private static final Set<String> PASSING = Set.of("08", "40", "53", "57");

        /** The server is a standby for now, or has ended an idle transaction. */
        private static final Set<String> ALSO_PASSING = Set.of("25006", "25P03");

        /** The driver's own refusal to log in, as when it has no password. */
        private static final String REJECTED = "08004";

        private final String state;

        Trouble(SQLException cause) {
            super("PostgreSQL: " + cause.getMessage(), cause);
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

    private final Connection connection;
    private final @Nullable String namedSchema;

    Database(String url) {
        Properties defaults = new Properties();
        PGProperty.APPLICATION_NAME.set(defaults, "hushcount export");
        PGProperty.TCP_KEEP_ALIVE.set(defaults, true);
        PGProperty.SOCKET_TIMEOUT.set(defaults, SILENCE_SECONDS);
        Optional.ofNullable(System.getenv("PGPASSWORD")).ifPresent(word -> PGProperty.PASSWORD.set(defaults, word));
        Properties parsed = Driver.parseURL(url, defaults);
        if (parsed == null) {
            // It may hold a password, so it is not repeated.
            throw Failure.misuse("--to must be a time, or a URL like jdbc:postgresql://HOST:5432/DATABASE?user=NAME");
        }
        namedSchema = PGProperty.CURRENT_SCHEMA.getOrDefault(parsed);
        connection = attempt(() -> new Driver().connect(url, defaults));
    }

    /** Checks the server, and chooses the schema. One that the URL names is made if it is missing. */
    void prepare() {
        if (attempt(() -> connection.getMetaData().getDatabaseMajorVersion()) < LEAST_VERSION
                || !text("SHOW server_encoding").equals(Optional.of("UTF8"))) {
            throw new Failure("the database must run PostgreSQL " + LEAST_VERSION + " or later, and be in UTF8");
        }
        script(SESSION);
        transact(() -> {
            lockForCreation();
            if (namedSchema != null && text("SELECT current_schema()").isEmpty()) {
                String schema = Text.identifier(
                        text("SELECT (parse_ident(?))[1]", namedSchema).orElseThrow());
                script("CREATE SCHEMA " + schema + "; GRANT USAGE ON SCHEMA " + schema + " TO PUBLIC");
            }
            // With the temporary schema last, no reader's own table can stand in for one of these in a function.
            script("SET search_path = "
                    + Text.identifier(text("SELECT current_schema()")
                            .orElseThrow(() -> new Failure("name a schema in the URL, with currentSchema=NAME")))
                    + ", pg_temp");
        });
    }

    /** Until the transaction ends, so that two exporters do not both create the same thing. */
    void lockForCreation() {
        script("SELECT pg_advisory_xact_lock(hashtext('hushcount export'))");
    }

    void transact(Runnable work) {
        script("BEGIN");
        try {
            work.run();
        } catch (Failure e) {
            // The cluster failed, and the connection serves the next try. After any other fault it is closed.
            script("ROLLBACK");
            throw e;
        }
        script("COMMIT");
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

    private static void send(StringBuilder lines, CopyIn copy) {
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

    private static <T> T attempt(Work<T> work) {
        try {
            return work.run();
        } catch (SQLException e) {
            throw new Trouble(e);
        }
    }

    /** The server rolls back what is not committed. Unlike a polite close, this cannot wait for a COPY that was left open. */
    @Override
    public void close() {
        attempt(() -> {
            connection.abort(Runnable::run);
            return true;
        });
    }
}
