package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** A real PostgreSQL for each class of tests, and a new schema and a staged cluster for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class WithTables {
    static final Layout BY_REGION = new Layout(List.of("track", "region"), "track", Map.of());
    static final Layout OF_HARBOUR = new Layout(BY_REGION.fields(), "track", Map.of("label", List.of("Harbour")));

    static final int MARCH_6 = 20518;
    static final int MIDNIGHT = Minutes.firstOf(MARCH_6);
    static final int DAY = Minutes.PER_DAY;

    PostgresServer server;
    StagedSource source;
    String schema;
    private int schemas;

    @BeforeAll
    void start() throws Exception {
        server = new PostgresServer();
        for (String role : List.of("harbour", "rival", "analyst", "planner", "stranger")) {
            server.rows("hushcount", "public", "CREATE ROLE " + role + " LOGIN");
        }
    }

    @AfterAll
    void stop() throws IOException {
        if (server != null) {
            server.close();
        }
    }

    @BeforeEach
    void takeANewClusterAndSchema() {
        source = new StagedSource();
        source.listed = List.of(List.of("t1", "US"), List.of("t1", "DE"), List.of("t2", "US"));
        takeANewSchema();
    }

    void takeANewSchema() {
        schema = "s" + schemas++;
    }

    List<String> rows(String sql) {
        return rowsFor("hushcount", sql);
    }

    List<String> rowsFor(String role, String sql) {
        return server.rows(role, schema, sql);
    }

    Database connect() {
        Database database = new Database(Address.of(server.url(schema)));
        database.prepare();
        return database;
    }

    static Instant instantOf(int minute) {
        return Instant.ofEpochMilli(Minutes.startMillis(minute));
    }

    /** One run of the command. The first one's first minute is also the cluster's, unless the test has set that. */
    final class Exporter implements AutoCloseable {
        final Database database = connect();
        final Tables tables;
        private final List<Instant> commits;

        Exporter(Layout layout, int first, List<Instant> commits, String... labels) {
            source.first = source.first == 0 ? first : source.first;
            tables = new Tables(database, layout, source, List.of(labels), Minutes.day(first));
            this.commits = commits;
        }

        Exporter(int first, String... labels) {
            this(BY_REGION, first, new ArrayList<>(), labels);
        }

        void walk() {
            for (Optional<Integer> next = tables.advance(); next.isPresent(); next = tables.advance()) {
                commits.add(instantOf(next.get()));
            }
        }

        void walkTo(int minute) {
            source.latest = minute;
            walk();
        }

        void finish() {
            tables.refreshCatalogue();
            for (int steps = 0; tables.tidy(); steps++) {
                assertThat(steps).isLessThan(300);
            }
        }

        void finishAt(int minute) {
            walkTo(minute);
            finish();
        }

        @Override
        public void close() {
            database.close();
        }
    }
}
