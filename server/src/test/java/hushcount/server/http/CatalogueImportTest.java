package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A catalogue as people's tools write it gives the same sums as a clean one, or the cause is named. */
class CatalogueImportTest extends WithStagedNode {
    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            `` ! track,artist/hit,Ada; Bo
            `` ! track,artist/hit,"Ada;  Bo; Ada; "
            `` ! {"track":"hit","artist":["Ada",null," Bo"]}
            `` ! track,artist/hit,"[""Ada"", ""Bo""]"
            ?split_artist=, ! track,artist/hit,"Ada, Bo"
            `` ! track,artist/hit,"['Ada', 'Bo']"
            `` ! track,artist/hit,['Ada' 'Bo']
            `` ! track,artist/hit,"('Ada', None, 'Bo',)"
            `` ! track,artist/hit,"c(""Ada"", ""Bo"")"
            ?split_artist=,%20 ! track,artist/hit,"['Ada', 'Bo']"
            ?split_artist=%5B%5D ! track,artist/hit,"{Ada,Bo}"
            ?artist=names&split_artist=%7C ! [{"track":" hit ","names":"Ada|Bo"}]
            """)
    void aCellMayListSeveralArtists(String query, String file) throws Exception {
        assertThat(store(query, file.replace('/', '\n')).json().get("rows").asInt())
                .isEqualTo(2);
        assertThat(groups("artist")).containsExactly("Ada", "Bo");
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "ndjson", "json"})
    void anExportIsReadBackAsTheCatalogueThatItCameFrom(String format) throws Exception {
        store("", """
                track,title,artist,label,released
                hit,"Paper; Lanterns",Ada,Harbour,1999
                hit,"Paper; Lanterns","None",Attic,2026-03-06
                b-side,=Velvet,"NULL",,
                """);
        String export = "/v1/releases/latest/counts?format=" + format;
        String before = node.get(export).text();
        String sums = node.get("/v1/top?group_by=artist").text();

        assertThat(store("", before).json().get("warnings")).isEmpty();

        assertThat(node.get(export).text()).isEqualTo(before);
        assertThat(node.get("/v1/top?group_by=artist").text()).isEqualTo(sums);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            ['Ada'] ! ["D'Arcy", 'Tyler, The Creator', 'Zo\\xeb']
            ['Ada'] ! ['D\\'Arcy','Tyler, The Creator','Zoë']
            {Ada} ! {D'Arcy,NULL,"Tyler, The Creator",Zoë}
            [Ada] ! ['D\\'Arcy', 'Tyler, The Creator', Zoë]
            """)
    void listsAreReadAsPandasClickHousePostgresqlAndDuckDbPrintThem(String solo, String trio) throws Exception {
        String file = "track,artist\nhit," + solo + "\nhit,\"" + trio.replace("\"", "\"\"") + "\"";

        assertThat(warnings("", file)).isEmpty();
        assertThat(groups("artist")).containsExactlyInAnyOrder("Ada", "D'Arcy", "Tyler, The Creator", "Zoë");
    }

    @Test
    void aNameInBracketsAmongOthersStaysANameWithAWarning() throws Exception {
        assertThat(warnings("", "track,artist\nhit,[unknown]\nhit,Ada")).contains("[unknown]", "'artist=[]'");
        assertThat(groups("artist")).containsExactlyInAnyOrder("[unknown]", "Ada");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            artist ! "[{'name': 'Ada'}]" ! export the names alone
            album ! ['Low Tide'] ! 'album=[]'
            label ! {Domino} ! 'label=[]'
            artist ! "[Ada, Bo]" ! 'artist=[]'
            artist ! [np.str_('Ada')] ! 'artist=[]'
            artist ! "WrappedArray(Ada, Bo)" ! export the names alone
            artist ! ['Guns N' Roses'] ! export the names alone
            """)
    void aNameThatLooksLikeAProgramsPrintoutIsRefusedUntilItIsCalledAName(String column, String cell, String advice)
            throws Exception {
        String file = "track," + column + "\nb-side,Cy\nhit," + cell;

        assertThat(store("", file).refusal()).contains("line 3", advice);
        assertThat(store("?split_" + column + "=", file).status()).isEqualTo(200);
    }

    @Test
    void theAdviceOnOneOddNameStillSplitsTheOthers() throws Exception {
        String file = "track,artist\nhit,Ada; Bo\nhit,{dps}";

        assertThat(store("", file).refusal()).contains("--split 'artist=; ' if it is a name");
        assertThat(store("?split_artist=%3B%20", file).status()).isEqualTo(200);
        assertThat(groups("artist")).containsExactlyInAnyOrder("Ada", "Bo", "{dps}");
    }

    @Test
    void clickHousesListsAreUnescapedOnce() throws Exception {
        store("?csv=backslashes", "track\ttitle\tartist\nhit\tDon\\'t Cry\t['Guns N\\' Roses','AC\\\\DC']");

        assertThat(groups("artist")).containsExactlyInAnyOrder("Guns N' Roses", "AC\\DC");
        assertThat(groups("title")).containsExactly("Don't Cry");
    }

    @Test
    void postgresqlsBareNamesMayFirstComeAfterManyQuotedOnes() throws Exception {
        String quoted = IntStream.range(0, 300)
                .mapToObj(n -> "t" + n + ",\"{\"\"Anchor Records\"\"}\"\n")
                .collect(Collectors.joining());

        assertThat(warnings("", "track,label\n" + quoted + "hit,{Domino}\nhit,{[unknown]}"))
                .isEmpty();
        assertThat(groups("label")).containsExactlyInAnyOrder("Domino", "[unknown]");
    }

    @Test
    void numPysNumbersAreIds() throws Exception {
        store("", "track,artist,artist_id\nhit,['Ada' 'Bo'],[ 9 12]\nhit,['Cy'],[13.]");

        assertThat(groups("artist_id")).containsExactlyInAnyOrder("9", "12", "13");
    }

    @Test
    void aColumnThatSeemedToHoldListsMustGoOnSo() throws Exception {
        String lists = IntStream.range(0, 300).mapToObj(n -> "t,{a" + n + "}\n").collect(Collectors.joining());

        assertThat(store("", "track,artist\n" + lists + "hit,Ada").refusal()).contains("line 302", "no list");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            track,artist_id|hit,77.0 ! restore ! artist_id ! 77
            track,artist|hit,'+44 ! restore ! artist ! +44
            track\tartist|hit\tD\\'Arcy ! backslashes ! artist ! D'Arcy
            track,title|hit,"12\\" Mix" ! backslash-quotes ! title ! 12" Mix
            track,title|hit,2.0,| ! spare-separator ! title ! 2.0
            """)
    void whatAnExportChangedIsRefusedUntilItsHabitIsNamed(String file, String habit, String column, String real)
            throws Exception {
        assertThat(store("", file.replace('|', '\n')).refusal()).contains("--csv " + habit);
        assertThat(warnings("?csv=" + habit, file.replace('|', '\n'))).isEmpty();
        assertThat(groups(column)).containsExactly(real);
    }

    @Test
    void anEntitysSemicolonSplitsNoName() throws Exception {
        store("", "track,artist\nhit,Simon &amp; Garfunkel; Ada");

        assertThat(groups("artist")).containsExactlyInAnyOrder("Simon &amp; Garfunkel", "Ada");
    }

    @Test
    void aWholeFileLeavesOutWhatIsWithdrawn() throws Exception {
        store("", "track,artist,withdrawn\nhit,Ada,false\nhit,Bo,true");

        assertThat(groups("artist")).containsExactly("Ada");
    }

    @Test
    void aNameMayHoldTheSeparatorInAnArrayOrIfNoneIsChosen() throws Exception {
        store("", "{\"track\":\"hit\",\"artist\":[\"Hi; Lo\"]}");
        assertThat(groups("artist")).containsExactly("Hi; Lo");
        store("?split_artist=", "track,artist\nhit,Hi; Lo");
        assertThat(groups("artist")).containsExactly("Hi; Lo");
    }

    @Test
    void manyCellsThatLookLikeListsGetAWarningOrIfTheyNameSoloistsARefusal() throws Exception {
        String soloists =
                IntStream.range(0, 30).mapToObj(n -> "t" + n + ",Ada\n").collect(Collectors.joining());
        String file = "track,artist\n" + soloists + "hit,\"Tyler, The Creator\"\n";

        assertThat(warnings("", file)).isEmpty();
        assertThat(warnings("", file + "trio,\"Earth, Wind & Fire\"\n")).contains("2 of 32", "--split 'artist=, '");
        assertThat(store("", file + "duet,\"Ada, Bo\"\n").refusal()).contains("Ada, Bo", "--split 'artist=, '");
        assertThat(store("", "track,artist\nhit,Bo feat. Ada\nsolo,Ada").refusal())
                .contains("'artist= feat. '");
        assertThat(warnings("?split_artist=", file + "duet,\"Ada, Bo\"\n")).isEmpty();
        assertThat(warnings("", "track,album\nhit,Low Tide; Best Of")).contains("--split 'album=; '");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "\\N", "None", "nan", "#N/A", "[]", "character(0)"})
    void aDumpsNullIsNoArtist(String cell) throws Exception {
        JsonNode stored = store("", "track,title,artist\nhit,One," + cell).json();

        assertThat(stored.get("columns")).extracting(JsonNode::asString).containsExactly("title");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2020-03-06T05:00Z",
                "2020-03-06T05:00:00.000Z",
                "2020-03-06T04:59:00.001Z",
                "2020-03-06 00:00:00-05",
                "2020-03-06T14:00:00+0900",
                "2020-03-05T23:00-06:00",
                "2020-03-06 05:00:00 UTC",
                "2020-03-06 00:00:00.000 America/New_York",
                "2020-03-06T00:00-05:00[America/New_York]",
                "2020-03-06T05:00Z[UTC]",
                "2020-03-06 05:00:00 +0000 UTC",
                "2020-03-06 10:45:00 +0545 +0545",
                "2020/03/06 05:00:00 +0000",
                "2020/3/5 9:00:00 PM GMT-0800 (Pacific Standard Time)"
            })
    void aTimeOfReleaseIsKeptInUtc(String cell) throws Exception {
        store("", "track,released\nhit," + cell);

        assertThat(groups("released")).containsExactly("2020-03-06T05:00Z");
    }

    @Test
    void aTimeWithoutAnOffsetIsRefusedUnlessItHasPassedEverywhereOrIsADatabasesMidnight() throws Exception {
        assertThat(warnings("", "track,released\nhit,2030-03-06 00:00:00")).isEmpty();
        for (String[] cell : new String[][] {
            {"", "Y-03-06 05:00"},
            {"", "Y/3/6 5:00 PM"},
            {"?date_format=M/d/yyyy+HH:mm", "3/6/Y 17:00"},
            {"?date_format=M/d/yyyy+h:mm", "3/6/Y 5:00"}
        }) {
            String file = "track,released\nhit," + cell[1];
            assertThat(store(cell[0], file.replace("Y", "2030")).refusal()).contains("no offset from UTC");
            assertThat(warnings(cell[0], file.replace("Y", "2020"))).isEmpty();
            assertThat(groups("released")).containsExactly("2020-03-06");
        }
    }

    @Test
    void idsGoWithTheirArtistsInOrder() throws Exception {
        store("?split_artist=%7C", "track,artist,artist_id\nhit,Ada|Bo|Bo,a1|b1|b2");

        assertThat(groups("artist_id")).containsExactly("a1", "b1", "b2");
        assertThat(node.get("/v1/counts?artist=Bo&artist_id=b2&region=US").status())
                .isEqualTo(200);
        assertThat(node.get("/v1/counts?artist=Ada&artist_id=b2&region=US").status())
                .isEqualTo(404);
    }

    @Test
    void aWordThatWasTakenForANullIsReported() throws Exception {
        assertThat(warnings("", "track,title\nhit,None")).contains("read as empty: 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            ?artist=name ! track,names|hit,Ada ! no column "name"
            ?artist=name ! {"track":"hit","names":"Ada"} ! no record has "name"
            `` ! {"track":"hit","artist":[{"name":"Ada"}]} ! an array of texts
            `` ! {"track":["hit"]} ! must be text
            `` ! track,released|hit,4/26/2024 ! --date-format
            `` ! track,released|hit,06032026 ! --date-format
            `` ! track,released|hit,2026-03-06T25:00Z ! line 2
            `` ! track,released|hit,2026-03-06 12:00 CST ! an offset or a full name
            `` ! track,released|hit,2026-03-06 12:00 America/Gotham ! an offset or a full name
            `` ! track,released|hit,2026-03-06 12:00 or later ! an offset or a full name
            ?date_format=M/d/yyyy+HH:mm+z ! track,released|hit,3/6/2026 12:00 IST ! an offset or a full name
            `` ! track,artist,artist_id|hit,Ada; Bo,a1 ! one id for each artist
            ?date_format=d/M/yyyy ! track,released|hit,4/26/2024 ! line 2
            ?date_format=M/d/yy ! track,released|hit,4/26/99 ! four digits
            ?date_format=mm/dd/yyyy ! track,released|hit,04/26/2024 ! mind the case
            """)
    void whatCannotBeReadIsRefusedWithItsCause(String query, String file, String cause) throws Exception {
        assertThat(store(query, file.replace('|', '\n')).refusal())
                .startsWith("400")
                .contains(cause);
    }

    @Test
    void aColumnThatIsNamedMayBeEmptyInSomeRecords() throws Exception {
        assertThat(store("?artist=name", "track,name\nhit,\nb-side,Bo").status())
                .isEqualTo(200);
        assertThat(store("?artist=name", "{\"track\":\"hit\"}\n{\"track\":\"b-side\",\"name\":\"Bo\"}")
                        .status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({
        "'',20260306,2026-03-06",
        "?date_format=M/d/yy%20from%201940,10/26/85,1985-10-26",
        "?date_format=M/d/yy%20from%201940,10/26/19,2019-10-26",
        "?date_format=d%20MMM%20yyyy,6 Sept 2019,2019-09-06",
        "'',2026/3/6,2026-03-06",
        "'',1999-00-00,1999",
        "'',1999-04-00,1999-04",
        "'',1999.0,1999",
        "'',0000-00-00,''",
        "?date_format=M/d/yyyy,4/26/2024,2024-04-26",
        "?date_format=M/d/yyyy,1999,1999",
        "'',0000-00-00 00:00:00,''",
        "'',2024-11-03 01:30 America/New_York,2024-11-03T06:30Z",
        "?date_format=M/d/yyyy,2024-04-26T05:00Z,2024-04-26T05:00Z",
        "?date_format=M/d/yyyy+HH:mm+VV,4/26/2024 12:00 America/New_York,2024-04-26T16:00Z",
        "?date_format=M/d/yyyy+h:mm+a+xx,4/26/2024 5:00 PM -0400,2024-04-26T21:00Z",
        "?date_format=M/d/yyyy+HH:mm+z,4/26/2024 12:00 UTC,2024-04-26T12:00Z",
    })
    void releaseDatesAreReadAsDatabasesAndSpreadsheetsWriteThem(String query, String text, String date)
            throws Exception {
        assertThat(store(query, "track,released\nhit," + text).status()).isEqualTo(200);
        assertThat(node.get("/v1/counts?" + HIT).json().path("released").asString(""))
                .isEqualTo(date);
    }

    private StagedNode.Answer store(String query, String body) throws Exception {
        return node.post("operator", "/v1/catalogue" + query, "text/csv", body);
    }

    private String warnings(String query, String body) throws Exception {
        return store(query, body)
                .json()
                .get("warnings")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(" "));
    }

    private List<String> groups(String column) throws Exception {
        return node.lookUp("{'group_by':['" + column + "'],'keys':[{'track':'hit','region':'US'}]}")
                .json()
                .get("rows")
                .valueStream()
                .map(row -> row.get(column).asString())
                .toList();
    }
}
