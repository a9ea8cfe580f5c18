package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.catalogue.Catalogue;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogueUpdateTest extends WithStagedNode {
    private static final List<String> STORED = List.of("hit,Ada,2026-04-01", "hit,Bo,2026-04-01", "old,Cy,1999");

    @BeforeEach
    void store() throws Exception {
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist,released\n" + String.join("\n", STORED));
    }

    private StagedNode.Answer update(String changes) throws Exception {
        return node.post("operator", "/v1/catalogue/update", "text/csv", changes.replace('|', '\n'));
    }

    private List<String> records() {
        return Catalogue.of(node.controller.catalogue.file(), node.catalogue)
                .orElseThrow()
                .allRows()
                .map(row -> String.join(",", row.item(), row.get("artist"), row.get("released")))
                .toList();
    }

    @Test
    void anyUpdatesLeaveEachTrackWithItsLatestRecords() throws Exception {
        Random random = new Random(1);
        Map<String, List<String>> expected =
                new TreeMap<>(Map.of("hit", STORED.subList(0, 2), "old", STORED.subList(2, 3)));
        for (int update = 0; update < 30; update++) {
            StringBuilder changes = new StringBuilder("track,artist,released,withdrawn");
            for (int number :
                    random.ints(0, 6).distinct().limit(random.nextInt(1, 4)).toArray()) {
                String track = number == 0 ? "hit" : "t" + number;
                List<String> records = random.ints(0, 4)
                        .distinct()
                        .limit(random.nextInt(3))
                        .mapToObj(artist -> track + ",a" + artist + (artist == 0 ? ",1999" : ",2020"))
                        .toList();
                expected.put(track, records);
                records.forEach(record -> changes.append('|').append(record).append(','));
                changes.append(records.isEmpty() ? "|" + track + ",,,true" : "");
            }

            assertThat(update(changes.toString()).status()).as("%s", changes).isEqualTo(200);

            assertThat(records())
                    .containsExactlyInAnyOrderElementsOf(
                            expected.values().stream().flatMap(List::stream).toList());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            track,artist,released|new,Di,2020|old,Cy,soon ! line 3
            track,artist,released,withdrawn|old,Cy,2020,|old,,,true ! both withdrawn
            track,withdrawn|old,true|hit,maybe ! true, false or empty
            track,artist|hit,Di ! no "released"
            track,artist ! no records
            """)
    void aFaultyFileChangesNothing(String changes, String reason) throws Exception {
        assertThat(update(changes).refusal()).startsWith("400").contains(reason);

        assertThat(records()).isEqualTo(STORED);
    }

    @Test
    void jsonMayWithdrawAndEmptyACell() throws Exception {
        StagedNode.Answer answer = update("""
                {"track":"old","withdrawn":true}
                {"track":"unknown","withdrawn":true}
                {"track":"hit","artist":"","released":"2026-04-02"}
                """);

        assertThat(answer.text()).contains("did not have: 1.");
        assertThat(records()).containsExactly("hit,,2026-04-02");
    }

    @Test
    void onlyAStoredCatalogueIsUpdated() throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "");

        assertThat(update("track|new").refusal()).startsWith("409");
    }
}
