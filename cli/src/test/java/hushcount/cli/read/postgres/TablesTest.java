package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.Failure;
import hushcount.cli.read.postgres.StagedSource.Entry;
import hushcount.fixtures.KnownBug;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TablesTest extends WithTables {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void whateverFailsTheTablesHoldExactlyWhatTheirCursorSays(long seed) throws IOException {
        Random random = new Random(seed);
        int first = MIDNIGHT - 300 + random.nextInt(60);
        int abandoned = MIDNIGHT + 60 + random.nextInt(300);
        source.abandonedAfter.put(Minutes.day(MIDNIGHT), abandoned - 1);
        IntPredicate isPublished = minute -> minute < abandoned || minute >= MIDNIGHT + DAY;
        List<Instant> commits = new ArrayList<>();
        Exporter[] exporters = {new Exporter(BY_REGION, first, commits), new Exporter(BY_REGION, first, commits)};
        int[] faults = new int[3];
        Runnable sometimesFail = () -> {
            int fault = random.nextInt(30);
            if (fault < faults.length) {
                faults[fault]++;
            }
            switch (fault) {
                case 0 -> throw new Failure("the node died");
                case 1 -> throw new CancellationException("the exporter was killed");
                case 2 -> checkAgainstCursor(first, isPublished);
                default -> {}
            }
        };
        source.latest = first;
        while (source.latest < MIDNIGHT + DAY + 150) {
            source.latest += random.nextInt(isPublished.test(source.latest) ? 50 : 400);
            int turn = random.nextInt(2);
            source.beforeEachRow = sometimesFail;
            try {
                exporters[turn].walk();
            } catch (Failure _) {
                // The next step goes on from the cursor.
            } catch (CancellationException _) {
                exporters[turn].close();
                exporters[turn] = new Exporter(BY_REGION, first, commits);
            }
            checkAgainstCursor(first, isPublished);
        }
        source.beforeEachRow = () -> {};
        for (Exporter exporter : exporters) {
            exporter.walk();
            exporter.finish();
            exporter.close();
        }

        checkAgainstCursor(first, isPublished);
        assertThat(commits).isSorted().doesNotHaveDuplicates().endsWith(instantOf(source.latest));
        assertThat(faults).doesNotContain(0);
        assertThat(rows("SELECT DISTINCT missing_minutes FROM daily WHERE day = '2026-03-06'"))
                .containsExactly(Integer.toString(MIDNIGHT + DAY - abandoned));
    }

    /** One statement, and so one snapshot. */
    private void checkAgainstCursor(int first, IntPredicate isPublished) {
        List<String> found = new ArrayList<>(rows("""
                SELECT kind, track, region, (extract(epoch FROM time) / 60)::integer, figure FROM (
                    SELECT 'cursor', '', '', coalesce(last_minute, 'epoch'), 0 FROM hushcount_export
                    UNION ALL SELECT 'latest', track, region, minute, figure FROM latest
                    UNION ALL SELECT 'hour', track, region, hour, figure FROM hourly
                    UNION ALL SELECT 'day', track, region, day::timestamp AT TIME ZONE 'UTC', figure FROM daily
                ) everything (kind, track, region, time, figure) ORDER BY kind"""));
        int cursor = Integer.parseInt(found.removeFirst().split("\\|", -1)[3]);
        List<String> expected = new ArrayList<>();
        int[] published =
                IntStream.rangeClosed(first, cursor).filter(isPublished).toArray();
        for (int minute : published) {
            int midnight = minute - minute % DAY;
            // At the cursor, the cluster may not have known yet that the day had ended.
            boolean isClosed = minute < cursor || found.containsAll(linesOf("day", midnight, midnight, minute));
            boolean endsEarly = isClosed && !isPublished.test(minute + 1);
            if (minute == published[published.length - 1]) {
                expected.addAll(linesOf("latest", minute, midnight, minute));
            }
            if (endsEarly || minute % 60 == 59) {
                expected.addAll(linesOf("hour", minute - minute % 60, minute - minute % 60, minute));
            }
            if (endsEarly || minute % DAY == DAY - 1) {
                expected.addAll(linesOf("day", midnight, midnight, minute));
            }
        }
        assertThat(found).containsExactlyInAnyOrderElementsOf(expected);
    }

    private List<String> linesOf(String kind, int time, int first, int last) {
        return source.listed.stream()
                .map(key -> "%s|%s|%s|%d|%d"
                        .formatted(kind, key.get(0), key.get(1), time, StagedSource.figureOf(key, first, last)))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void eachReaderSeesWhatThePresentCatalogueAllows(long seed) throws IOException {
        Random random = new Random(seed);
        List<String> tracks = List.of("t0", "t1", "t2", "t3", "t4", "t5");
        source.listed =
                tracks.stream().map(track -> List.of(track, "in " + track)).toList();
        List<String> dates = List.of("1999", "2026-03", "2026-03-06", "2026-03-06T00:03Z", "2026-03-07", "2027");
        try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Harbour", "Rival")) {
            rows("""
                    INSERT INTO readers VALUES
                    ('harbour', 'Harbour', false), ('rival', 'Rival', false), ('analyst', NULL, false), ('planner', NULL, true)""");
            for (int minute = MIDNIGHT - 1; minute < MIDNIGHT + 5; minute++) {
                source.records = IntStream.range(0, 8)
                        .mapToObj(number -> new Entry(
                                tracks.get(random.nextInt(tracks.size())),
                                "title " + number,
                                random.nextBoolean() ? "Harbour" : "Rival",
                                dates.get(random.nextInt(dates.size()))))
                        .toList();
                exporter.walkTo(minute);
                exporter.finish();

                String now = Minutes.format(minute).replace(":00Z", "Z");
                checkReader("harbour", record -> record.label().equals("Harbour"), false);
                checkReader("rival", record -> record.label().equals("Rival"), false);
                checkReader("analyst", record -> record.released().compareTo(now) <= 0, true);
                checkReader("planner", _ -> true, true);
                checkReader("stranger", _ -> false, false);
            }
        }
        assertThatThrownBy(() -> rowsFor("harbour", "INSERT INTO readers VALUES ('harbour', 'Rival')"))
                .hasMessageContaining("permission denied");
    }

    private void checkReader(String role, Predicate<Entry> isShown, boolean seesEveryKey) {
        List<Entry> records = source.records.stream().filter(isShown).toList();
        List<String> own = records.stream().map(Entry::track).distinct().toList();
        List<String> tracks = source.listed.stream()
                .map(List::getFirst)
                .filter(track -> seesEveryKey || own.contains(track))
                .toList();
        List<String> expected = new ArrayList<>();
        records.forEach(record -> expected.add("title|" + record.title()));
        for (String track : tracks) {
            List.of("latest", "hourly", "daily", "hourly_of", "daily_of")
                    .forEach(view -> expected.add(view + "|" + track));
            for (String item : own) {
                expected.add("looked up|" + item + " in " + track);
            }
        }
        records.stream()
                .map(record -> "label|" + record.label() + " " + record.track())
                .distinct()
                .forEach(expected::add);
        assertThat(rowsFor(role, """
                        SELECT 'title', title FROM catalogue
                        UNION ALL SELECT 'latest', track FROM latest UNION ALL SELECT 'hourly', track FROM hourly
                        UNION ALL SELECT 'daily', track FROM daily
                        UNION ALL SELECT 'hourly_of', track FROM generate_series(0, 5) n, hourly_of('t' || n)
                        UNION ALL SELECT 'daily_of', track FROM generate_series(0, 5) n, daily_of('t' || n)
                        UNION ALL SELECT 'looked up', track || ' ' || region FROM (
                            SELECT DISTINCT track, region FROM label_daily WHERE figure IS NOT NULL) found
                        UNION ALL SELECT DISTINCT 'label', label || ' ' || track FROM label_daily""")).as(role).containsExactlyInAnyOrderElementsOf(expected);
    }

    /** The two schemas differ only in what the role may not see. A plan shows both the planner's estimates and the rows that it met. */
    @ParameterizedTest
    @ValueSource(strings = {"harbour", "analyst", "stranger"})
    void noPlanTellsOfHiddenRows(String role) throws IOException {
        List<List<String>> plans = new ArrayList<>();
        for (String secret : List.of("b", "x")) {
            takeANewSchema();
            List<Entry> records = new ArrayList<>(List.of(new Entry("own", "own", "Harbour", "1999")));
            IntStream.range(0, 200).forEach(n -> records.add(new Entry(secret + n, secret + n, "Rival", "2027")));
            source.records = records;
            // A reader without a label sees every listed key.
            source.listed = records.stream()
                    .limit(role.equals("analyst") ? 1 : records.size())
                    .map(record -> List.of(record.track(), "US"))
                    .toList();
            source.incidents =
                    List.of(Json.MAPPER.readTree("""
                    {"first_minute": "2026-03-05T23:10:00Z", "last_minute": "2026-03-05T23:20:00Z", "where": {"track": "%s"}}""".formatted(role.equals("analyst") ? "own" : secret + 0)));
            try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Harbour", "Rival")) {
                exporter.walkTo(MIDNIGHT);
                exporter.finish();
            }
            rows("INSERT INTO readers VALUES ('harbour', 'Harbour', false), ('analyst', NULL, false)");
            rows("SELECT tablename FROM pg_tables WHERE schemaname = current_schema()")
                    .forEach(table -> rows("ANALYZE " + table));
            List<String> probes = rowsFor(role, """
                    SELECT format('SELECT FROM %I WHERE %I < %L', table_name, column_name,
                                  CASE data_type WHEN 'text' THEN 'm' ELSE '5000' END)
                    FROM information_schema.columns
                    WHERE table_schema = current_schema() AND data_type IN ('text', 'bigint') ORDER BY 1""");
            assertThat(probes).anyMatch(probe -> probe.contains("catalogue WHERE title"));
            plans.add(probes.stream()
                    .flatMap(probe -> rowsFor(role, "EXPLAIN (ANALYZE, TIMING OFF, SUMMARY OFF) " + probe).stream())
                    .toList());
            assertThat(rowsFor(role, "SELECT tablename FROM pg_stats WHERE schemaname = current_schema()"))
                    .isEmpty();
        }
        assertThat(plans.getFirst()).containsExactlyElementsOf(plans.getLast());
    }

    @Test
    void neitherAnotherRolesNameNorAPreparedPlanGivesMoreOrLessThanARoleMaySee() throws IOException {
        source.records = List.of(new Entry("t1", "Own", "Harbour", "1999"), new Entry("t2", "Not", "Rival", "1999"));
        try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Harbour", "Rival");
                Database harbour =
                        new Database(Address.of(server.url(schema).replace("user=hushcount", "user=harbour")))) {
            harbour.script("SET search_path = " + schema);
            exporter.walkTo(MIDNIGHT);
            exporter.finish();
            rows("INSERT INTO readers VALUES ('harbour', 'Harbour', false), ('planner', NULL, true)");
            assertThat(rowsFor("harbour", """
                    SELECT role FROM unnest('{harbour,planner,hushcount}'::name[]) role
                    WHERE EXISTS (SELECT FROM hushcount_latest(role, NULL))
                        OR EXISTS (SELECT FROM hushcount_daily_of(role, 't2'))
                        OR EXISTS (SELECT FROM hushcount_label_day(role, 'Rival', '2026-03-05Z'))""")).containsExactly("harbour");

            String tracks = "SELECT track FROM daily UNION ALL SELECT track FROM catalogue ORDER BY 1";
            harbour.script("PREPARE while_bound AS " + tracks + "; EXECUTE while_bound");
            rows("UPDATE readers SET label = NULL");
            assertThat(harbour.query(row -> row.getString(1), "EXECUTE while_bound"))
                    .containsExactly("t1", "t1", "t1", "t2", "t2");
            harbour.script("PREPARE while_unbound AS " + tracks + "; EXECUTE while_unbound");
            rows("UPDATE readers SET label = 'Rival'");
            assertThat(harbour.query(row -> row.getString(1), "EXECUTE while_unbound"))
                    .containsExactly("t2", "t2");
        }
    }

    @Test
    void aGrantOfAllTablesGivesNoRow() throws IOException {
        source.records = List.of(new Entry("t1", "Out", "Rival", "1999"), new Entry("t2", "Not", "Rival", "2027"));
        try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Rival")) {
            exporter.walkTo(MIDNIGHT);
            exporter.finish();
        }
        rows("INSERT INTO readers VALUES ('rival', 'Rival'); GRANT SELECT ON ALL TABLES IN SCHEMA " + schema
                + " TO stranger");

        assertThat(rows("SELECT tablename FROM pg_tables WHERE schemaname = current_schema() AND NOT rowsecurity"))
                .isEmpty();
        assertThat(rows("SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema()"))
                .contains("daily_rows", "label_grid")
                .allSatisfy(table -> assertThat(rowsFor("stranger", "SELECT 1 FROM " + table))
                        .isEmpty());
    }

    @Test
    void anEmbargoFollowsTheClustersMinuteBothWays() {
        source.records = List.of(new Entry("t1", "New", "Harbour", "2026-03-06"));
        try (Exporter exporter = new Exporter(MIDNIGHT)) {
            rows("INSERT INTO readers VALUES ('analyst', NULL, false)");
            for (int minute : List.of(MIDNIGHT - 1, MIDNIGHT, MIDNIGHT - 1)) {
                source.latest = minute;
                exporter.finish();
                assertThat(rowsFor("analyst", "SELECT title FROM catalogue")).hasSize(minute == MIDNIGHT ? 1 : 0);
            }
        }
    }

    /** What a role without any right can learn of a table. */
    private List<List<String>> sizesWithAndWithoutEmbargoedRecords(String table) {
        List<List<String>> sizes = new ArrayList<>();
        for (int embargoed : List.of(0, 37)) {
            takeANewClusterAndSchema();
            source.records = IntStream.rangeClosed(0, embargoed)
                    .mapToObj(track -> new Entry("t" + track, "Song", "Harbour", track == 0 ? "1999" : "2027"))
                    .toList();
            try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Harbour")) {
                exporter.finishAt(MIDNIGHT);
            }
            assertThat(rows("SELECT track FROM catalogue")).hasSize(1 + embargoed);
            rows("ANALYZE " + table);
            sizes.add(rowsFor("stranger", "SELECT reltuples FROM pg_class WHERE oid = '" + table + "'::regclass"));
        }
        return sizes;
    }

    @Test
    void noRoleCanCountTheEmbargoedRecords() {
        assertThat(sizesWithAndWithoutEmbargoedRecords("catalogue_ahead")).containsOnly(List.of("1024"));
    }

    @Test
    @KnownBug(ids = "S1070", shownBy = "the number of a label's rows")
    void norThoseOfALabelWhoseRowsAreFetched() {
        assertThat(Set.copyOf(sizesWithAndWithoutEmbargoedRecords("label_rows")))
                .as("the number of a label's rows")
                .hasSize(1);
    }

    @Test
    void anIncidentOfATrackThatARegionsTokenMayNotBeToldMarksOnlyTracksWithoutARecord() {
        source.records = List.of(new Entry("t1", "Out", "Harbour", "1999"));
        source.incidents = List.of(Json.MAPPER.valueToTree(Map.of(
                "first_minute", Minutes.format(MIDNIGHT),
                "last_minute", Minutes.format(MIDNIGHT),
                "where", Map.of(),
                "unrecorded", "track")));
        Layout regional = new Layout(BY_REGION.fields(), "track", Map.of("region", List.of("US", "DE")));
        try (Exporter exporter = new Exporter(regional, MIDNIGHT, new ArrayList<>())) {
            exporter.finishAt(MIDNIGHT + 1);
        }
        rows("INSERT INTO readers VALUES ('analyst', NULL, false)");

        for (String role : List.of("hushcount", "analyst")) {
            assertThat(rowsFor(role, "SELECT track FROM latest WHERE quality = 'incomplete'"))
                    .containsExactly("t2");
        }
    }

    @Test
    void aSumSaysWhatItLacks() throws IOException {
        source.records =
                List.of(new Entry("t1", "Listed", "Harbour", "1999"), new Entry("t9", "Not", "Harbour", "1999"));
        String inGermany = "SELECT (hushcount_sum(hushcount_in(parts, 'DE'))).quality FROM label_daily";
        try (Exporter exporter = new Exporter(MIDNIGHT - 61, "Harbour")) {
            exporter.walkTo(MIDNIGHT);
            assertThat(rows(inGermany)).containsExactly("unknown");
            exporter.finish();
            assertThat(rows(inGermany)).containsExactly("good");
            assertThat(rows("SELECT (hushcount_sum(parts)).quality FROM label_daily"))
                    .as("over regions that may never have been listed")
                    .containsExactly("at least");
            assertThat(rows("SELECT (hushcount_sum(parts)).quality FROM daily WHERE region = 'DE'"))
                    .containsExactly("at least");
            assertThatThrownBy(() -> rows("SELECT hushcount_sum(parts) FROM hourly"))
                    .hasMessageContaining("share noise");

            source.records = List.of(source.records.getFirst(), new Entry("t8", "Bought", "Harbour", "1999"));
            exporter.walkTo(MIDNIGHT + 1);
            assertThat(rows(inGermany)).containsExactly("at least");
            exporter.finish();
            assertThat(rows(inGermany)).containsExactly("good");
        }
    }

    @Test
    void aLargeLabelIsFetchedInStepsAlsoForDaysThatWerePassedOver() throws IOException {
        source.records = IntStream.range(0, 1300)
                .mapToObj(track -> new Entry("t" + track, "Song", "Harbour", "1999"))
                .toList();
        String total =
                "SELECT (s).quality, (s).days FROM (SELECT hushcount_sum(hushcount_in(parts, 'US')) s FROM label_daily) t";
        try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Harbour")) {
            exporter.walkTo(MIDNIGHT);
            source.withoutRelease.addAll(List.of(20518, 20519));
            exporter.walkTo(MIDNIGHT + 3 * DAY - 1);
            exporter.finish();
            assertThat(rows(total)).containsExactly("at least|4");
            source.withoutRelease.clear();
            exporter.finish();
        }

        assertThat(rows(total)).containsExactly("good|4");
        assertThat(rows("SELECT count(*) FROM label_rows")).containsExactly(Integer.toString(1300 * 2 * 4));
    }

    @Test
    void anExportWithALabelsTokenHidesATrackThatHasLeftTheLabel() throws IOException {
        Layout scoped = new Layout(BY_REGION.fields(), "track", Map.of("label", List.of("Harbour")));
        String tracks = "SELECT track FROM latest UNION SELECT track FROM hourly UNION SELECT track FROM daily";
        source.records =
                List.of(new Entry("t1", "Kept", "Harbour", "1999"), new Entry("t2", "Sold", "Harbour", "1999"));
        try (Exporter exporter = new Exporter(scoped, MIDNIGHT - 1, new ArrayList<>())) {
            exporter.walkTo(MIDNIGHT);
            assertThat(rows(tracks)).containsExactlyInAnyOrder("t1", "t2");

            source.records = source.records.subList(0, 1);
            exporter.finish();
            assertThat(rows(tracks)).containsExactly("t1");
        }
    }

    @Test
    void marksThatComeLaterReachRowsThatWereCopiedEarlier() throws IOException {
        source.records = List.of(new Entry("t1", "Listed", "Harbour", "1999"));
        String qualities = """
                SELECT DISTINCT region, quality, high IS NULL FROM (
                    SELECT region, quality, high FROM daily UNION ALL SELECT region, quality, high FROM daily_of('t1')
                    UNION ALL SELECT region, quality, high FROM hourly WHERE hour < '2026-03-06Z'
                    UNION ALL SELECT region, (hushcount_sum(hushcount_in(parts, region))).quality,
                        (hushcount_sum(hushcount_in(parts, region))).high FROM label_daily
                        WHERE region IS NOT NULL GROUP BY region) marked ORDER BY region""";
        try (Exporter exporter = new Exporter(MIDNIGHT - 1, "Harbour")) {
            exporter.walkTo(MIDNIGHT);
            exporter.finish();
            source.incidents = List.of(Json.MAPPER.readTree("""
                    {"first_minute": "2026-03-05T23:10:00Z", "last_minute": "2026-03-05T23:20:00Z", "where": {"region": "DE"}}"""));
            exporter.walkTo(MIDNIGHT + 1);
            assertThat(rows(qualities)).containsExactly("DE|incomplete|t", "US|good|f");

            source.incidents = List.of();
            source.delayedRegions = Set.of("US");
            exporter.walkTo(MIDNIGHT + 61);
            exporter.finish();
            assertThat(rows(qualities)).containsExactly("DE|good|f", "US|delayed|f");
        }
    }

    @Test
    void textStaysText() throws IOException {
        List<String> texts = List.of(
                "'); DROP TABLE catalogue; --",
                "\\N",
                "\\.",
                "a\tb\nc\r\\",
                "{\"é\",🎵}",
                "a\0",
                "a" + (char) 0xFFFF + "0");
        source.listed = texts.stream().map(text -> List.of(text, text)).toList();
        source.records = texts.stream()
                .map(text -> new Entry(text, text, texts.getFirst(), "1999"))
                .toList();
        try (Exporter exporter = new Exporter(MIDNIGHT - 1, texts.getFirst())) {
            exporter.walkTo(MIDNIGHT - 1);
            exporter.finish();
        }

        List<String> titles = rows("""
                SELECT title FROM label_daily l JOIN daily d USING (track, region, figure) JOIN catalogue USING (track)""");
        assertThat(titles).containsAll(texts.subList(0, 5));
        assertThat(titles.stream().map(Text::original)).containsExactlyInAnyOrderElementsOf(texts);
    }

    @Test
    void anyFieldMakesAColumnAndASchemaKeepsItsKey() {
        Layout odd = new Layout(List.of("track", "day", "a \"b\"; {{key}} ? $$ $q$", "part_late"), "track", Map.of());
        new Exporter(odd, MIDNIGHT, List.of(), "Harbour").close();

        assertThat(rows("SELECT key_day, \"a \"\"b\"\"; {{key}} ? $$ $q$\", key_part_late FROM label_daily"))
                .isEmpty();
        try (Database database = connect()) {
            assertThatThrownBy(() -> new Tables(database, BY_REGION, source, List.of(), null))
                    .hasMessageContaining("Name another schema");
        }
    }

    @Test
    void aKeyWithoutItsTrackIsKeptFromLabelsAndOneWithNamesFromAllWhomAnEmbargoBinds() {
        for (String field : List.of("region", "artist")) {
            takeANewSchema();
            new Exporter(new Layout(List.of(field), "track", Map.of()), MIDNIGHT, List.of()).close();
            rows("""
                    INSERT INTO readers VALUES ('harbour', 'Harbour', false), ('analyst', NULL, false), ('planner', NULL, true);
                    INSERT INTO daily_rows VALUES ('Ada', now(), now(), 1, 1, 1, 'good')""");

            assertThat(rowsFor("harbour", "SELECT 1 FROM daily")).isEmpty();
            assertThat(rowsFor("analyst", "SELECT 1 FROM daily")).hasSize(field.equals("region") ? 1 : 0);
            assertThat(rowsFor("planner", "SELECT 1 FROM daily")).hasSize(1);
        }
    }
}
