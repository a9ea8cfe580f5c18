package hushcount.cli.read.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.read.postgres.StagedSource.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The answers of the guide's queries that need more days than {@code PostgresIT} has. */
class GuideTest extends WithTables {
    private static String queryWith(String words) throws IOException {
        return Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/guides/postgresql.md")))
                .results()
                .map(block -> block.group(1))
                .filter(query -> query.contains(words))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void theAlertFindsWhatHasSurelyDoubledUnlessAnHourWasDelayedOrLacksMinutes() throws IOException {
        source.listed = IntStream.range(0, 300)
                .mapToObj(track -> List.of("t" + track, track % 2 == 0 ? "US" : "DE"))
                .toList();
        source.delayedRegions = Set.of("DE");
        source.first = MIDNIGHT + 10;
        int hour = MIDNIGHT + DAY + 60;
        try (Exporter exporter = new Exporter(MIDNIGHT)) {
            exporter.walkTo(hour + 30);
            assertThat(rows(queryWith("last_hour"))).isEmpty();
            exporter.walkTo(hour + 90);
        }

        List<String> doubled = new ArrayList<>();
        for (List<String> key : source.listed) {
            long now = StagedSource.figureOf(key, hour, hour + 59);
            long before = StagedSource.figureOf(key, hour - DAY, hour - DAY + 59);
            if (key.contains("US") && now - 10 > 2 * (before + 10)) {
                doubled.add(key.getFirst() + "|US|" + now + "|" + before);
            }
        }
        assertThat(rows(queryWith("last_hour"))).isNotEmpty().containsExactlyInAnyOrderElementsOf(doubled);
    }

    @Test
    void theWeeklyMailHasItsReadersOwnWeekFromMondayToSunday() throws IOException {
        source.records = List.of(new Entry("t1", "Own", "Harbour", "1999"), new Entry("t2", "Not", "Rival", "1999"));
        source.listed = List.of(List.of("t1", "US"), List.of("t2", "SE"));
        source.minutesPerRelease = DAY;
        int monday = MIDNIGHT - 4 * DAY;
        try (Exporter exporter = new Exporter(monday - DAY, "Harbour", "Rival")) {
            exporter.finishAt(monday + 9 * DAY);
        }
        rows(queryWith("CREATE VIEW last_week"));
        rows(queryWith("INTO readers").replace("CREATE ROLE harbour LOGIN;", ""));

        long week = IntStream.range(0, 7)
                .mapToLong(day ->
                        StagedSource.figureOf(List.of("t1", "US"), monday + day * DAY, monday + day * DAY + DAY - 1))
                .sum();
        assertThat(rowsFor("harbour", "SELECT label, region, figure, quality, days FROM last_week"))
                .containsExactlyInAnyOrder("Harbour|US|" + week + "|good|7", "Harbour|null|null|unknown|7");
        assertThat(rowsFor("analysts", "SELECT DISTINCT label FROM last_week")).hasSize(2);
    }
}
