package hushcount.cli.read.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.read.postgres.StagedSource.Entry;
import hushcount.formats.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A schema that 6.0.0 made goes on whole. Its cluster began at 22:00 on 5 March, and had published 01:04 on the 6th. */
class UpgradeTest extends WithTables {
    @BeforeEach
    void restoreTheDump() throws IOException {
        try (InputStream dump = UpgradeTest.class.getResourceAsStream("made-by-6.0.0.sql")) {
            rows(new String(dump.readAllBytes(), UTF_8).replaceAll("\\bsix\\b", schema));
        }
        source.first = MIDNIGHT - 120;
        source.latest = MIDNIGHT + 64;
        source.records = List.of(
                new Entry("hit", "Hit", "Harbour", "1999"),
                new Entry("quiet", "Quiet", "Harbour", "1999"),
                new Entry("other", "Other", "Rival", "1999"));
    }

    private List<String> readBy(String role) {
        return Stream.of("latest", "hourly", "daily", "label_daily", "catalogue", "incidents", "last_week")
                .flatMap(view -> rowsFor(role, "SELECT to_jsonb(v) - 'parts' FROM " + view + " v ORDER BY 1").stream())
                .toList();
    }

    @Test
    void itsRowsReadersAndViewsStay() {
        rows("REVOKE SELECT ON hourly FROM PUBLIC; GRANT SELECT ON hourly TO harbour");
        List<String> owners = readBy("hushcount");
        List<String> labels = readBy("harbour");
        new Exporter(MIDNIGHT).close();

        assertThat(readBy("hushcount")).hasSizeGreaterThan(20).isEqualTo(owners);
        assertThat(readBy("harbour")).isEqualTo(labels).noneMatch(row -> row.contains("other"));
        assertThatThrownBy(() -> rowsFor("rival", "TABLE hourly")).hasMessageContaining("permission denied");
        assertThat(rows("SELECT hushcount_sum(hushcount_in(parts, 'US')) FROM label_daily"))
                .containsExactly("(1001,1001,1016,good,f,1,1320)");
    }

    /** An upgrade can go back until it is finalized. These are the statements of 6.0.0 that a new column could spoil. */
    @Test
    void theOldExportCanStillWriteToIt() {
        new Exporter(MIDNIGHT).close();
        rows("INSERT INTO hushcount_periods VALUES ('HOURLY', '2026-03-06 01:00Z', '2026-03-06 01:59Z', now())");

        assertThat(
                        rows(
                                "SELECT kind, first_minute, p.last_minute, copied_at FROM hushcount_periods p, hushcount_export e"))
                .hasSize(5);
        assertThat(rows("SELECT layout FROM hushcount_export"))
                .singleElement()
                .asString()
                .contains("\"version\":2");
    }

    @Test
    void itBecomesWhatANewSchemaIs() {
        String definition = """
                SELECT relname, relkind, relreplident, relrowsecurity, attnum, attname, format_type(atttypid, NULL), attnotnull
                FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
                WHERE relnamespace = current_schema()::regnamespace AND relname <> 'last_week' AND attnum > 0
                UNION ALL SELECT proname, NULL, NULL, prosecdef, pronargs, prosrc, NULL, NULL
                FROM pg_proc WHERE pronamespace = current_schema()::regnamespace""";
        new Exporter(MIDNIGHT).close();
        List<String> upgraded = rows(definition);
        takeANewSchema();
        new Exporter(MIDNIGHT).close();

        assertThat(upgraded).containsExactlyInAnyOrderElementsOf(rows(definition));
    }

    @Test
    void itGoesOnFromItsCursorAndKeepsTheDayThatHasExpiredSince() {
        source.firstRetainedDay = MARCH_6;
        source.listed = List.of(List.of("hit", "US"));
        rows("UPDATE latest_rows SET count = " + StagedSource.figureOf(List.of("hit", "US"), MIDNIGHT, MIDNIGHT + 64));
        String firstDay =
                "SELECT track, region, figure, quality FROM label_daily WHERE day = '2026-03-05' ORDER BY 1, 2";
        List<String> before = rows(firstDay);
        source.incidents = List.of(Json.MAPPER.readTree("""
                {"first_minute": "2026-03-06T02:10:00Z", "last_minute": "2026-03-06T02:20:00Z", "where": {}}"""));
        try (Exporter exporter = new Exporter(MIDNIGHT)) {
            exporter.finishAt(MIDNIGHT + DAY);
        }

        assertThat(rows(firstDay)).contains("hit|DE|400|incomplete").isEqualTo(before);
        assertThat(rows("SELECT count(DISTINCT hour) FROM hourly")).containsExactly("26");
        assertThat(rows("SELECT DISTINCT quality FROM label_daily WHERE day = '2026-03-06' AND region = 'US'"))
                .containsExactly("incomplete");
    }

    @Test
    void aClusterThatPublishedOtherCountsIsRefused() {
        source.listed = List.of(List.of("hit", "US"));
        try (Exporter exporter = new Exporter(MIDNIGHT)) {
            assertThatThrownBy(exporter::finish).hasMessageContaining("rows that this cluster has not published");
        }
    }
}
