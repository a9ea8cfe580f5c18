package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.Failure;
import hushcount.cli.read.postgres.StagedSource.Entry;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What has been copied can still change in the cluster. */
class FollowingTest extends WithTables {
    private static final Entry FIRST = new Entry("t1", "First", "Harbour", "1999");
    private static final Entry SECOND = new Entry("t2", "Second", "Harbour", "1999");

    private static JsonNode incident(int first, int last) {
        return Json.MAPPER.readTree("""
                {"first_minute": "%s", "last_minute": "%s", "where": {"region": "US"}}""".formatted(Minutes.format(first), Minutes.format(last)));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 1", "4, 60", "5, 1440"})
    void afterAnyChangesAndFaultsTheTablesEqualAFreshExports(long seed, int minutesPerRelease) {
        Random random = new Random(seed);
        source.minutesPerRelease = minutesPerRelease;
        source.isScoped = true;
        source.records = List.of(FIRST);
        source.first = MIDNIGHT - 2 * DAY;
        source.latest = MIDNIGHT;
        source.withoutRelease.addAll(List.of(MARCH_6 - 2, MARCH_6 - 1));
        try (Exporter exporter = new Exporter(OF_HARBOUR, source.first, new ArrayList<>(), "Harbour")) {
            source.beforeEachRow = () -> {
                if (random.nextInt(60) == 0) {
                    throw new Failure("the node died");
                }
            };
            while (source.latest < MIDNIGHT + 2 * DAY) {
                change(random);
                source.latest += random.nextInt(200);
                try {
                    exporter.walk();
                    for (int steps = random.nextInt(4); steps > 0; steps--) {
                        exporter.tables.tidy();
                    }
                } catch (Failure _) {
                    // A later step finds what is left to do.
                }
            }
            source.beforeEachRow = () -> {};
            source.records = List.of(FIRST, SECOND);
            exporter.finishAt(MIDNIGHT + 3 * DAY + 1);
        }
        List<String> followed = readable();

        takeANewSchema();
        try (Exporter fresh = new Exporter(OF_HARBOUR, source.first, new ArrayList<>(), "Harbour")) {
            fresh.finishAt(source.latest);
        }
        assertThat(followed).hasSizeGreaterThan(10).containsExactlyInAnyOrderElementsOf(readable());
    }

    private void change(Random random) {
        int today = Minutes.day(source.latest);
        switch (random.nextInt(12)) {
            case 0, 1 -> source.withoutRelease.remove(MARCH_6 - 1 - random.nextInt(2));
            // The cluster may lose releases that the tables have.
            case 2 ->
                source.abandonedAfter.putIfAbsent(
                        today, Math.max(Minutes.firstOf(today) + 60, source.latest - random.nextInt(200)));
            case 3 -> source.abandonedAfter.remove(today - 1);
            case 4, 5 -> source.records = random.nextBoolean() ? List.of(FIRST, SECOND) : List.of(FIRST);
            case 6 -> source.incidents = List.of(incident(source.latest - random.nextInt(DAY), source.latest));
            case 7 ->
                source.regionFilteredOut.put(
                        MARCH_6 + 1,
                        Minutes.day(source.latest) <= MARCH_6
                                ? "DE"
                                : source.regionFilteredOut.getOrDefault(MARCH_6 + 1, "none"));
            // A failover takes back the last commits.
            case 8 -> rows("""
                    DELETE FROM hourly_rows WHERE last_minute > (SELECT last_minute - interval '2 hours' FROM hushcount_export);
                    DELETE FROM hushcount_periods
                    WHERE kind = 'HOURLY' AND last_minute > (SELECT last_minute - interval '2 hours' FROM hushcount_export);
                    UPDATE hushcount_export SET last_minute = last_minute - interval '2 hours'""");
            default -> {}
        }
    }

    private List<String> readable() {
        return Stream.of("latest", "hourly", "daily", "label_daily")
                .flatMap(view -> rows("SELECT '%1$s', to_jsonb(v) - 'parts' FROM %1$s v".formatted(view)).stream())
                .toList();
    }

    @Test
    void aDayThatIsImportedBehindTheCursorArrives() {
        source.records = List.of(FIRST);
        source.withoutRelease.add(MARCH_6 - 1);
        String days = "SELECT day, figure IS NOT NULL FROM label_daily WHERE region = 'US' ORDER BY day";
        try (Exporter exporter = new Exporter(MIDNIGHT - 2 * DAY, "Harbour")) {
            exporter.finishAt(MIDNIGHT + 5);
            assertThat(rows(days)).containsExactly("2026-03-04|t", "2026-03-05|f");

            source.withoutRelease.clear();
            exporter.finish();
        }
        assertThat(rows(days)).containsExactly("2026-03-04|t", "2026-03-05|t");
        assertThat(rows("SELECT count(DISTINCT hour) FROM hourly")).containsExactly("48");
    }

    @Test
    void aDayThatLosesItsEndIsCopiedUpToWhatTheClusterHasOnceThatIsCertain() {
        try (Exporter exporter = new Exporter(MIDNIGHT)) {
            exporter.finishAt(MIDNIGHT + 125);
            source.abandonedAfter.put(MARCH_6, MIDNIGHT + 45);
            source.dayInDoubt = MARCH_6;
            exporter.finishAt(MIDNIGHT + DAY - 1);
            assertThat(rows("SELECT DISTINCT missing_minutes FROM hourly UNION ALL SELECT 1 FROM daily"))
                    .containsExactly("0");
            assertThat(exporter.tables.requireKeyAndFindGap()).get().asString().contains("lack 2026-03-06");

            source.dayInDoubt = null;
            exporter.finish();
            assertThat(exporter.tables.requireKeyAndFindGap()).isEmpty();
        }
        assertThat(rows("""
                SELECT missing_minutes FROM hourly UNION SELECT missing_minutes FROM daily
                UNION SELECT extract(minute FROM minute)::integer FROM latest""")).containsExactlyInAnyOrder("14", "1394", "45");
    }

    @Test
    void aDayThatWasGivenUpKeepsItsRowsAndHoldsNothingUp() {
        source.records = List.of(FIRST);
        try (Exporter exporter = new Exporter(MIDNIGHT, "Harbour")) {
            exporter.finishAt(MIDNIGHT + 70);
            source.abandonedAfter.put(MARCH_6, MIDNIGHT + 80);
            source.givenUp.add(MARCH_6);
            exporter.finishAt(MIDNIGHT + DAY + 1);
            assertThat(exporter.tables.cursor()).contains(source.latest);
        }
        assertThat(rows("SELECT count(*) FROM hourly")).containsExactly("3");
        assertThat(rows("SELECT DISTINCT day, quality FROM label_daily")).containsExactly("2026-03-06|unknown");
    }

    @Test
    void anExportStopsWhereItsKeyEndsAndPassesDaysWithoutItOnceItIsBack() {
        source.withoutKey.add(MARCH_6);
        try (Exporter exporter = new Exporter(MIDNIGHT - 60)) {
            exporter.finishAt(MIDNIGHT + 200);
            assertThatThrownBy(exporter.tables::requireKeyAndFindGap)
                    .hasMessageContaining("2026-03-06 has no key track,region, but track,type");
            assertThat(exporter.tables.cursor()).contains(MIDNIGHT - 1);
            assertThat(rows("SELECT 1 FROM latest")).isEmpty();

            exporter.finishAt(MIDNIGHT + DAY);
            assertThat(exporter.tables.requireKeyAndFindGap()).isEmpty();
        }
        assertThat(rows("SELECT day FROM daily UNION SELECT (minute AT TIME ZONE 'UTC')::date FROM latest ORDER BY 1"))
                .containsExactly("2026-03-05", "2026-03-07");
    }

    @Test
    void anotherClustersExportChangesNothing() {
        source.records = List.of(FIRST);
        try (Exporter exporter = new Exporter(MIDNIGHT - 60)) {
            exporter.finishAt(MIDNIGHT);
            List<String> before = readable();
            source.cluster = "practice";
            source.records = List.of();

            assertThatThrownBy(() -> exporter.walkTo(MIDNIGHT + 1)).hasMessageContaining("counts of the cluster real");
            assertThatThrownBy(exporter::finish).hasMessageContaining("Name another schema");
            rows("UPDATE hushcount_export SET cluster = NULL");
            assertThatThrownBy(exporter::finish).hasMessageContaining("rows that this cluster has not published");
            assertThat(readable()).isEqualTo(before);
            assertThat(rows("SELECT title FROM catalogue")).containsExactly("First");

            source.cluster = "real";
            exporter.finish();
            assertThat(rows("SELECT cluster FROM hushcount_export")).containsExactly("real");
        }
    }

    @Test
    void anExpiredDayKeepsItsRowsAndMarksAndOneThatWasNeverCopiedNeedsALaterStart() {
        source.incidents = List.of(incident(MIDNIGHT - 10, MIDNIGHT + 10));
        String marks = "SELECT day, quality FROM daily WHERE track = 't2' ORDER BY day";
        try (Exporter exporter = new Exporter(MIDNIGHT - 60)) {
            exporter.finishAt(MIDNIGHT + DAY);
            source.firstRetainedDay = MARCH_6;
            source.incidents = List.of();
            exporter.finish();
            exporter.finish();
            assertThat(rows(marks)).containsExactly("2026-03-05|incomplete", "2026-03-06|good");

            source.firstRetainedDay = MARCH_6 + 2;
            assertThatThrownBy(() -> exporter.walkTo(MIDNIGHT + 2 * DAY)).hasMessageContaining("Give a later --from");
        }
        try (Exporter later = new Exporter(MIDNIGHT + 2 * DAY)) {
            later.finishAt(MIDNIGHT + 2 * DAY);
            assertThat(later.tables.cursor()).contains(source.latest);
        }
        assertThat(rows(marks)).hasSize(2);
    }

    @Test
    void aValueThatADaysFilterLeavesOutIsUnknownAndSpoilsNoOther() {
        source.records = List.of(FIRST);
        source.regionFilteredOut.put(MARCH_6, "DE");
        try (Exporter exporter = new Exporter(MIDNIGHT - 60, "Harbour")) {
            exporter.finishAt(MIDNIGHT + DAY);
        }
        assertThat(rows("SELECT region, quality FROM label_daily WHERE day = '2026-03-06' AND region IS NOT NULL"))
                .containsExactlyInAnyOrder("US|good", "DE|unknown");
    }

    @Test
    void aLabelsRowsGetADelayThatNoListedRowOfTheDayShows() {
        source.records = List.of(FIRST);
        try (Exporter exporter = new Exporter(MIDNIGHT - 60, "Harbour")) {
            exporter.finishAt(MIDNIGHT);
            source.listed = List.of(List.of("t1", "US"));
            exporter.finishAt(MIDNIGHT + DAY);
            source.delayedRegions = Set.of("DE");
            exporter.finishAt(MIDNIGHT + DAY + 61);
        }
        assertThat(rows("SELECT region, quality FROM label_daily WHERE day = '2026-03-06' AND region IS NOT NULL"))
                .containsExactlyInAnyOrder("US|good", "DE|delayed");
    }

    @Test
    void aLabelsOwnTablesGetTheHistoryOfATrackThatItAcquires() {
        source.isScoped = true;
        source.listed = List.of(List.of("t1", "US"), List.of("t2", "SE"));
        source.records = List.of(FIRST);
        try (Exporter exporter = new Exporter(OF_HARBOUR, MIDNIGHT - 60, new ArrayList<>(), "Harbour")) {
            exporter.finishAt(MIDNIGHT + 2 * DAY + 70);
            source.records = List.of(FIRST, SECOND);
            exporter.finish();
        }
        for (String view : List.of("latest", "hourly", "daily", "label_daily")) {
            assertThat(rows("SELECT count(figure) FROM " + view + " WHERE track = 't2' AND region = 'SE'"))
                    .as(view)
                    .isEqualTo(rows("SELECT count(*) FROM " + view + " WHERE track = 't1' AND region = 'US'"));
        }
    }
}
