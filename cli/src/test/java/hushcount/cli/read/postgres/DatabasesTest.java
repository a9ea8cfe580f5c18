package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.read.postgres.StagedSource.Entry;
import hushcount.fixtures.Eventually;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGProperty;

/** The settings, poolers and faults of the databases that people run. */
class DatabasesTest extends WithTables {
    private static CompletableFuture<Void> meanwhile(Runnable work) {
        return CompletableFuture.runAsync(work, Executors.newVirtualThreadPerTaskExecutor());
    }

    private void awaitSession(String condition) {
        Eventually.await(
                condition,
                () -> !rows("SELECT 1 FROM pg_stat_activity WHERE " + condition).isEmpty());
    }

    @Test
    void aPublicationOfAllTablesHindersNothing() {
        server.asSuperuser("CREATE PUBLICATION everything FOR ALL TABLES");
        source.records = List.of(new Entry("t1", "Soon", "Harbour", "2026-03-06"));
        try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Harbour")) {
            exporter.finishAt(MIDNIGHT - 1);
            exporter.finishAt(MIDNIGHT + 61);
            assertThat(exporter.tables.cursor()).contains(MIDNIGHT + 61);
        } finally {
            server.asSuperuser("DROP PUBLICATION everything");
        }
    }

    /** A pooler in transaction mode may give each transaction another session, and this one to another client. */
    @Test
    void nothingDependsOnTheSessionOrStaysInIt() {
        try (Exporter exporter = new Exporter(MIDNIGHT - 1)) {
            for (int minute = MIDNIGHT; minute < MIDNIGHT + 7; minute++) {
                exporter.finishAt(minute);
            }
            assertThat(exporter.database.text("""
                    SELECT name FROM pg_prepared_statements
                    UNION ALL SELECT name FROM pg_settings WHERE (source = 'session' AND name <> 'application_name') OR setting = ?""", schema)).isEmpty();

            exporter.database.script("RESET ALL; DISCARD TEMP");
            exporter.finishAt(MIDNIGHT + 7);
            assertThat(exporter.tables.cursor()).contains(MIDNIGHT + 7);
        }
    }

    @Test
    void aLockIsWaitedForWhateverTheDatabasesOwnLimit() {
        try (Exporter exporter = new Exporter(MIDNIGHT);
                Database other = connect()) {
            exporter.database.script("SET lock_timeout = '1ms'");
            other.script("BEGIN; LOCK " + schema + ".latest_rows");
            CompletableFuture<Void> step = meanwhile(() -> exporter.walkTo(MIDNIGHT));
            Eventually.await(
                    "the wait",
                    () -> step.isDone()
                            || !rows("SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '50 ms'")
                                    .isEmpty());
            other.script("COMMIT");
            step.join();
            assertThat(exporter.tables.cursor()).contains(MIDNIGHT);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            plays,public          | plays
            By-Type               | by-type
            %22A,+%22%22b%22,public | A, "b
            """)
    void theTablesGoIntoTheFirstSchemaOfTheUrl(String path, String name) {
        schema = path;
        new Exporter(MIDNIGHT).close();

        assertThat(rows("SELECT schemaname FROM pg_tables WHERE tablename = 'hushcount_export'"))
                .contains(name)
                .doesNotContain("public");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            db.example/counts                  | verify-full
            192.0.2.1/counts                   | verify-full
            localhost,db.example/counts        | verify-full
            localhost.example/counts           | verify-full
            db.example/counts?sslmode=require  |
            localhost/counts                   |
            127.0.0.1:5433,[::1]:5434/counts   |
            """)
    void aCertificateIsCheckedUnlessTheHostIsLoopbackOrTheUrlSaysOtherwise(String place, String mode) {
        assertThat(PGProperty.SSL_MODE.getOrNull(
                        Address.of("jdbc:postgresql://" + place).defaults()))
                .isEqualTo(mode);
    }

    @Test
    void anExportThatIsFrozenInACopyIsEndedByTheNext() {
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        try (Exporter frozen = new Exporter(MIDNIGHT);
                Database next = new Database(Address.of(server.url(schema)), Duration.ZERO)) {
            source.beforeEachRow = thaw::join;
            CompletableFuture<Void> stuck = meanwhile(() -> frozen.walkTo(MIDNIGHT));
            awaitSession("query LIKE 'COPY pg_temp%' AND state = 'active'");
            next.prepare();
            CompletableFuture<Void> takeover =
                    meanwhile(() -> next.transact(() -> next.text("SELECT 1 FROM hushcount_export FOR UPDATE")));
            try {
                Eventually.await("the takeover", takeover::isDone);
                takeover.join();
            } finally {
                thaw.complete(null);
            }
            assertThatThrownBy(stuck::join).hasCauseInstanceOf(Database.Trouble.class);
        }
    }

    @Test
    void aConnectionThatFallsSilentIsGivenUpAndALongStatementIsNot() throws IOException {
        try (Relay relay = new Relay();
                Database slow = connect();
                Database silent = new Database(
                        Address.of(server.url(schema).replace(":" + server.port(), ":" + relay.door.getLocalPort())))) {
            silent.prepare();
            relay.cutOffServer();
            CompletableFuture<Void> call = meanwhile(() -> silent.transact(() -> true));

            assertThat(slow.transact(() -> slow.text("SELECT 'done' FROM pg_sleep(35)")))
                    .contains("done");
            Eventually.await("the end of the call", call::isDone);
            assertThatThrownBy(call::join)
                    .hasMessageContaining("fallen silent")
                    .satisfies(failure -> assertThat(((Database.Trouble) failure.getCause()).mayPass())
                            .isTrue());
        }
    }

    /** Passes connections on to the server. */
    private final class Relay implements AutoCloseable {
        final ServerSocket door = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        private final List<Socket> toClients = new CopyOnWriteArrayList<>();
        private final List<Socket> toServer = new CopyOnWriteArrayList<>();

        Relay() throws IOException {
            Thread.startVirtualThread(() -> {
                try {
                    while (true) {
                        Socket near = door.accept();
                        Socket far = new Socket(InetAddress.getLoopbackAddress(), server.port());
                        toClients.add(near);
                        toServer.add(far);
                        Thread.startVirtualThread(() -> pump(near, far));
                        Thread.startVirtualThread(() -> pump(far, near));
                    }
                } catch (IOException _) {
                    // The test has ended.
                }
            });
        }

        private static void pump(Socket from, Socket to) {
            try {
                OutputStream out = to.getOutputStream();
                from.getInputStream().transferTo(out);
            } catch (IOException _) {
                // The other end is not told, as when a machine loses its power.
            }
        }

        void cutOffServer() throws IOException {
            for (Socket socket : toServer) {
                socket.close();
            }
        }

        @Override
        public void close() throws IOException {
            door.close();
            cutOffServer();
            for (Socket socket : toClients) {
                socket.close();
            }
        }
    }
}
