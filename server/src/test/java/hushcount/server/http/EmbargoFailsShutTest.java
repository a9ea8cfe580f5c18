package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a coming release's date is written or forgotten, its record is hidden or the file is refused. */
class EmbargoFailsShutTest extends WithStagedNode {
    private static final String STORED = "track,title,released|old,Old,1999|soon,Secret,2026-04-01";

    @BeforeEach
    void storeAComingRelease() throws Exception {
        assertThat(send("", STORED).status()).isEqualTo(200);
    }

    @Test
    void aDateThatIsStillToComeHidesItsRecordOrIsRefusedInAnySpelling() throws Exception {
        List<String> written = List.of(
                "uuuu-MM-dd HH:mm:ssx",
                "uuuu-MM-dd'T'HH:mm:ss.SSSXXX",
                "uuuu-MM-dd HH:mm",
                "uuuu-MM-dd",
                "M/d/uu",
                "M/d/uuuu H:mm",
                "uu-MM-dd");
        List<String> patterns = List.of("", "M/d/y", "M/d/yyyy H:mm", "y-M-d", "M/d/yy from 2000");
        Random random = new Random(7);
        int taken = 0;
        for (int round = 0; round < 300; round++) {
            ZoneOffset zone = ZoneOffset.ofHours(random.nextInt(-12, 15));
            String form = written.get(random.nextInt(written.size()));
            boolean isPlaceholder = form.startsWith("uuuu") && random.nextInt(4) == 0;
            ZonedDateTime time = isPlaceholder
                    ? ZonedDateTime.of(9999, 12, 31, 23, 59, 59, 0, zone)
                    : Instant.parse("2026-03-08T00:00:00Z")
                            .plusSeconds(random.nextInt(1 << random.nextInt(30)))
                            .atZone(zone);
            String cell = DateTimeFormatter.ofPattern(form, Locale.ROOT).format(time);
            String pattern = patterns.get(random.nextInt(patterns.size()));
            String query =
                    pattern.isEmpty() ? "" : "?date_format=" + URLEncoder.encode(pattern, StandardCharsets.UTF_8);

            int status = send(query, "track,title,released|old,Old,1999|new,Secret," + cell)
                    .status();

            assertThat(status).as("%s by '%s'", cell, pattern).isIn(200, 400);
            assertThat(shown()).as("%s by '%s'", cell, pattern).contains("Old").doesNotContain("Secret");
            taken += status == 200 ? 1 : 0;
        }
        assertThat(taken).isGreaterThan(100);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            track,title,released|soon,Secret, ! "soon" has no "released"
            track,title,released|soon,Secret,NULL ! "soon" has no "released"
            track,title,released|soon,Secret,0000-00-00 ! "soon" has no "released"
            track,title,released|soon,Secret,0001-01-01T00:00:00Z ! "soon" has no "released"
            track,title,released|new,Secret, ! "new" has no "released"
            track,title|new,Secret ! "new" has no "released"
            {"track":"old","title":"Old","released":"1999"}|{"track":"soon","title":"Secret"} ! "soon"
            {"track":"new","title":"Secret","released":null} ! "new" has no "released"
            track,title,released|soon,Secret,2026-04-01|soon,Secret Too, ! "soon" has no "released"
            track,title,album,released|old,Old,,1999|old,Old,Secret, ! "old" has no "released"
            track,title,album,released|old,Old,Low Tide; Secret,1999; 2026-04-01 ! a record for each
            track,title,released|new,Secret,0026-04-01 ! year of four digits
            track,title,released|new,Secret,2026-03-06 21:00 ! no offset from UTC
            """)
    void aRecordThatAnalystsHaveNotSeenNeedsADate(String file, String cause) throws Exception {
        for (String route : List.of("", "/update")) {
            assertThat(send(route, file).refusal()).startsWith("400").contains(cause);
            assertThat(shown()).doesNotContain("Secret");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/update"})
    void aRecordThatTheyHaveSeenMayGoWithoutOne(String route) throws Exception {
        assertThat(send(route, STORED.replace("Old,1999", "Older,")).status()).isEqualTo(200);

        assertThat(shown()).contains("Older").doesNotContain("Secret");
    }

    @Test
    void aCatalogueThatLeavesOldRecordsUndatedMayBeStoredWithMoreOfThem() throws Exception {
        String partly = STORED.replace("Old,1999", "Old,");
        send("", partly);

        assertThat(send("", partly + "|bought,Bought,").status()).isEqualTo(200);
        assertThat(send("", partly.replace("2026-04-01", "")).status()).isEqualTo(400);
        assertThat(send("/update", "track,title,released|new,Secret,").status()).isEqualTo(400);
        assertThat(shown()).contains("Bought").doesNotContain("Secret");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "release_date",
                "Release Date",
                "releasedAt",
                "date_released",
                "street_date",
                "album_released",
                "embargoed_until"
            })
    void aFirstCatalogueWithItsDatesUnderAnotherNameIsRefused(String name) throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "");
        String csv = "track,title," + name + "|new,Secret,2026-04-01";
        String json = "{\"track\":\"new\",\"title\":\"Secret\",\"" + name + "\":\"2026-04-01\"}";

        for (String file : List.of(csv, json)) {
            assertThat(send("", file).refusal()).contains("--field 'released=" + name + "'");
        }
        for (String file : List.of(csv, json)) {
            assertThat(send("?released=" + name.replace(' ', '+'), file).status())
                    .isEqualTo(200);
            assertThat(shown()).doesNotContain("Secret");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-03-07",
                "2026-04-01T05:00:00Z",
                "2026/4/1",
                "1.4.2026",
                "04/01/2026",
                "4/1/26",
                "2026-04",
                "01-Apr-2026",
                "9999-12-31"
            })
    void aComingDateUnderAnyNameIsRefusedWhereThereIsNoReleased(String date) throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "");
        String json = "{\"track\":\"new\",\"title\":\"Secret\",%s}";

        assertThat(send("", "track,title,rel_date|old,Out,2020-01-01|new,Secret," + date)
                        .refusal())
                .contains("--field 'released=rel_date'");
        assertThat(send("", json.formatted("\"Release\":\"" + date + "\"")).refusal())
                .contains("--field 'released=Release'");
        assertThat(send("", json.formatted("\"meta\":{\"out\":\"" + date + "\"}"))
                        .refusal())
                .contains("--field 'released=meta.out'");
        assertThat(send("", "track,title,updated|old," + date + ",2026-03-06T09:00Z")
                        .status())
                .isEqualTo(200);
        assertThat(send("", "track,released,licensed_until|old,," + date).status())
                .isEqualTo(200);
    }

    @Test
    @KnownBug(ids = "S2907", shownBy = "what analysts see")
    void aForgottenDateInAFirstCatalogueShowsNothing() throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "");
        send("", "track,title,released|old,Old,1999|new,Secret,");

        assertThat(shown()).as("what analysts see").doesNotContain("Secret");
    }

    @ParameterizedTest
    @KnownBug(ids = "S3528", shownBy = "what analysts see")
    @ValueSource(
            strings = {
                "rel_date|new,Secret,20260401",
                "rel_date|new,Secret,2026-03-06T23:59Z",
                "released,rel_date|new,Secret,,2026-04-01"
            })
    void norIsOneThatCouldBeAnotherKindOfValue(String file) throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "");
        send("", "track,title," + file);

        assertThat(shown()).as("what analysts see").doesNotContain("Secret");
    }

    @Test
    void aNullDoesNotStandForADateUnderAnotherName() throws Exception {
        node.post("operator", "/v1/catalogue/remove", "application/json", "");
        String record = "{\"track\":\"new\",\"released\":null,\"release_date\":%s}";

        assertThat(send("", record.formatted("\"2026-04-01\"")).refusal()).contains("release_date");
        assertThat(send("", "track,released,release_date|new,,2026-04-01").refusal())
                .contains("release_date");
        assertThat(send("", "track,released,release_date|new,,|old,1999,1998").status())
                .isEqualTo(200);
        assertThat(send("", record.formatted("null")).status()).isEqualTo(200);
    }

    @Test
    void jsonsNamesMayBeInAnyCaseAndTheExactOneComesFirst() throws Exception {
        String file = """
                {"Track":"new","Title":"Secret","Released":"2026-04-01"}
                {"Track":"A name","track":"out","title":"Out","Title":"Another","RELEASED":"2020"}""";

        assertThat(send("/update", file).status()).isEqualTo(200);

        assertThat(shown()).contains("\"out\"", "\"Out\"").doesNotContain("Secret", "A name", "Another");
    }

    @Test
    void eachRecordOfAnUpdateMustHaveTheColumnsThatItsTrackHad() throws Exception {
        String file = """
                {"track":"new","title":"New","released":"2020"}
                {"track":"old","released":"1999"}""";

        assertThat(send("/update", file).refusal()).contains("no \"title\"", "\"old\"");
    }

    private StagedNode.Answer send(String rest, String file) throws Exception {
        return node.post("operator", "/v1/catalogue" + rest, "text/csv", file.replace('|', '\n'));
    }

    private String shown() throws Exception {
        return node.get("/v1/catalogue/records").text();
    }
}
