package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.read.postgres.StagedSource.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sum has an upper end only if it has every row that it is meant to cover, and no event twice. */
class WholeSumsTest extends WithTables {
    @BeforeEach
    void storeCatalogue() {
        source.records = List.of(new Entry("t1", "Own", "Harbour", "1999"), new Entry("t2", "Not", "Rival", "1999"));
    }

    private void export(String... fields) {
        source.fields = List.of(fields);
        Layout layout = new Layout(source.fields, "track", Map.of());
        try (Exporter exporter = new Exporter(layout, MIDNIGHT, new ArrayList<>(), "Harbour")) {
            exporter.finishAt(MIDNIGHT + DAY - 1);
        }
        rows("INSERT INTO readers VALUES ('harbour', 'Harbour')");
    }

    private String sumFor(String role, String parts, String condition) {
        return rowsFor(
                        role,
                        "SELECT (s).high IS NOT NULL, (s).figure FROM (SELECT hushcount_sum(%s) s FROM label_daily WHERE %s) t"
                                .formatted(parts, condition))
                .getFirst();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSumOfNamedValuesHasAnUpperEndOnlyIfItHasThemAll(long seed) {
        Random random = new Random(seed);
        List<String> regions = List.of("SE", "NO", "DK");
        List<String> types = List.of("play", "skip");
        source.listed = new ArrayList<>(List.of(List.of("t1", "SE", "play")));
        regions.forEach(region -> types.stream()
                .filter(type -> random.nextInt(3) > 0 && !(region + type).equals("SEplay"))
                .forEach(type -> source.listed.add(List.of(random.nextInt(3) > 0 ? "t1" : "t2", region, type))));
        export("track", "region", "type");

        for (int chosen = 0; chosen < 32; chosen++) {
            List<String> someRegions = among(regions, chosen);
            List<String> someTypes = among(types, chosen >> 3);
            if (someRegions.isEmpty() || someTypes.isEmpty()) {
                continue;
            }
            List<List<String>> keys = someRegions.stream()
                    .flatMap(region -> someTypes.stream().map(type -> List.of("t1", region, type)))
                    .toList();
            long truth = keys.stream()
                    .mapToLong(key -> StagedSource.figureOf(key, MIDNIGHT, MIDNIGHT + DAY - 1))
                    .sum();
            String named = sumFor(
                    "harbour", "hushcount_in(parts, %s, %s)".formatted(quoted(someRegions), quoted(someTypes)), "true");

            assertThat(named).as("%s", keys).startsWith(source.listed.containsAll(keys) ? "t|" + truth : "f|");
            assertThat(sumFor(
                            "harbour",
                            "parts",
                            "region IN (%s) AND type IN (%s)".formatted(quoted(someRegions), quoted(someTypes))))
                    .startsWith("f|");
        }
    }

    private static List<String> among(List<String> values, int bits) {
        return values.stream()
                .filter(value -> (bits >> values.indexOf(value) & 1) == 1)
                .toList();
    }

    private static String quoted(List<String> values) {
        return values.stream().collect(Collectors.joining("', '", "'", "'"));
    }

    @Test
    void aConditionAloneGivesNoWholeSum() {
        source.listed = List.of(List.of("t1", "SE"), List.of("t2", "NO"));
        export("track", "region");

        assertThat(sumFor("hushcount", "parts", "region = 'SE'")).startsWith("f|");
        assertThat(sumFor("hushcount", "parts", "region <> 'US'")).startsWith("f|");
        assertThat(sumFor("hushcount", "hushcount_in(parts, 'SE', 'NO')", "true"))
                .startsWith("t|");
        assertThat(sumFor("hushcount", "hushcount_in(parts, 'SE', 'DK')", "true"))
                .startsWith("f|");
        assertThat(sumFor("harbour", "parts", "region IN ('SE', 'NO')")).startsWith("f|");
        assertThat(sumFor("harbour", "hushcount_in(parts, region)", "region = 'SE'"))
                .startsWith("t|");
    }

    @Test
    void aConditionOnOneListedRegionAndOneThatNeverWasGivesNoWholeSum() {
        source.listed = List.of(List.of("t1", "SE"));
        export("track", "region");

        assertThat(sumFor("hushcount", "parts", "region IN ('SE', 'DK')"))
                .as("a sum that lacks Denmark")
                .startsWith("f|");
    }

    @Test
    void aSumCountsEachDaysMissingMinutesOnce() {
        source.first = MIDNIGHT + 100;
        source.abandonedAfter.put(MARCH_6 + 1, MIDNIGHT + DAY + 9);
        try (Exporter exporter = new Exporter(MIDNIGHT, "Harbour")) {
            exporter.finishAt(MIDNIGHT + 2 * DAY);
        }
        assertThat(rows("SELECT (hushcount_sum(parts)).missing_minutes FROM daily"))
                .containsExactly("1530");
        assertThat(rows("SELECT (hushcount_sum(parts)).missing_minutes FROM label_daily WHERE day = '2026-03-06'"))
                .containsExactly("100");
    }

    @Test
    void aDayThatTwoViewsHaveCountsOnce() {
        export("track", "region");

        assertThat(
                        rows(
                                "SELECT hushcount_sum(parts) FROM (SELECT parts FROM latest UNION ALL SELECT parts FROM daily) t"))
                .isEqualTo(rows("SELECT hushcount_sum(parts) FROM daily"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void artistsAreAddedUpOnlyIfEachEventNamedItsOne(boolean fromCatalogue) {
        source.fromCatalogue = fromCatalogue;
        source.listed = List.of(List.of("Ada", "US"), List.of("Bo", "US"), List.of("Ada", "DE"));
        export("artist", "region");
        String sum = "SELECT (hushcount_sum(parts)).quality FROM daily";

        assertThat(rows(sum + " GROUP BY artist")).containsOnly("at least");
        if (fromCatalogue) {
            assertThatThrownBy(() -> rows(sum)).hasMessageContaining("may share tracks");
        } else {
            assertThat(rows(sum)).containsExactly("at least");
        }
    }
}
