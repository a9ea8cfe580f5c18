package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** CSV as databases, careless writers and {@code cat} leave it. */
class CsvDumpsTest {
    private static final String HEADER = "event_id,user,time,track,region\n";
    private static final EventLayout PLAIN = EventLayout.standard(List.of("track", "region"));
    private static final EventLayout SPARE =
            EventLayout.standard(List.of("track", "region")).withHabits(Set.of(CsvHabit.SPARE_SEPARATOR));

    @Test
    void aNullGivesWayToAFallback() throws IOException {
        Map<String, List<String>> names = Map.of("user", List.of("user", "guest"), "time", List.of("time", "seen"));

        assertThat(tracks(layout(names, List.of()), """
                        event_id,user,guest,time,seen,track
                        e,\\N,g,@,,a
                        e,NULL,g,NULL,@,b
                        e,None,\\N,@,,c
                        e,42.0,g,@,,d
                        """)).containsExactly("a", "b", "invalid", "invalid");
    }

    @Test
    void aNullMeetsAConditionAsAnEmptyValueButNamibiaDoesNot() throws IOException {
        String rows = "event_id,user,time,track,ban\ne,u,@,a,\\N\ne,u,@,b,NULL\ne,u,@,c,\"NULL\"\ne,u,@,d,NA\n";

        assertThat(tracks(layout(Map.of(), List.of(Condition.oneOf("ban", List.of("")))), rows))
                .containsExactly("a", "b");
        assertThat(tracks(layout(Map.of(), List.of(Condition.oneOf("ban", List.of("NULL")))), rows))
                .containsExactly("b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Hello, World,US,", "10,000 Days,US,", "10,000 Days,US,p", "1,2,3,,"})
    void aSplitRowIsRefusedHoweverManyOthersAreSplitAlike(String cells) throws IOException {
        for (int rows : List.of(1, 2, 40)) {
            String moved = ("e,u,@," + cells + "\n").repeat(rows);
            assertThat(tracks(PLAIN, "event_id,user,time,track,region,playlist\n" + moved))
                    .hasSize(rows)
                    .containsOnly("invalid");
        }
    }

    @Test
    void soIsOneThatLacksItsLastValueOrWhoseHeaderASpreadsheetHasWidened() throws IOException {
        assertThat(tracks(PLAIN, HEADER + "e,u,@,10,000 Days,\n".repeat(2))).containsExactly("invalid", "invalid");
        assertThat(tracks(PLAIN, HEADER.strip() + ",\ne,u,@,10,000 Days,US\ne,u,@,a,US,\n"))
                .containsExactly("invalid", "a");
    }

    @Test
    void aRowsVerdictDependsOnNoOtherRow() throws IOException {
        Map<String, String> verdicts =
                Map.of("e,u,@,a,US,p", "a", "e,u,@,b,US,", "b", "e,u,@,10,000 Days,US,", "invalid", "e,u,@", "invalid");
        List<String> kinds = verdicts.keySet().stream().sorted().toList();
        Random random = new Random(326);
        for (int file = 0; file < 200; file++) {
            List<String> rows = random.ints(1 + random.nextInt(40), 0, kinds.size())
                    .mapToObj(kinds::get)
                    .toList();
            for (String end : List.of("\n", ",\n")) {
                EventLayout layout = end.equals("\n") ? PLAIN : SPARE;
                assertThat(tracks(layout, HEADER.strip() + ",playlist\n" + String.join(end, rows) + end))
                        .isEqualTo(rows.stream().map(verdicts::get).toList());
            }
        }
    }

    @Test
    void aHeaderOnTheLineOfARowFailsTheInputIfItIsAnotherHeader() throws IOException {
        String first = "event_id,user,time,track,region\ne,u,@,a,US";

        assertThat(tracks(PLAIN, first + first)).containsExactly("invalid", "a");
        assertThatIOException()
                .isThrownBy(() -> tracks(PLAIN, first + "event_id,user,time,region,track\ne,u,@,US,b"))
                .withMessageContaining("line 2 holds a row and then another header");
    }

    @Test
    void aHeaderAfterARowThatIsCutOffSwapsNoColumns() throws IOException {
        String second = "event_id,user,time,region,track\ne,u,@,US,b";

        for (String cut : List.of("e", "e,u", "e,u,@", "e,u,@,", "e,u,@,a", "e,u,@,a,", "e,u,@,a,U")) {
            assertThatIOException().as(cut).isThrownBy(() -> tracks(PLAIN, HEADER + cut + second));
        }
        // This line is a sound header with two more columns.
        assertThat(tracks(PLAIN, HEADER + "e,u," + second)).containsExactly("invalid");
    }

    @Test
    void aShortRowSpoilsNoneOfThoseThatEndInASeparator() throws IOException {
        String rows = "e,u,@,a,US,\n".repeat(20);

        for (String narrower : List.of("e,@,b,US,\n", "e,u,@,b,US\n")) {
            assertThat(tracks(SPARE, HEADER + rows + narrower + rows))
                    .filteredOn("a"::equals)
                    .hasSize(40);
        }
    }

    @Test
    void norDoesAShortRowAmongTheFirst() throws IOException {
        String rows = "e,u,@,a,US,\n".repeat(10);

        assertThat(tracks(SPARE, HEADER + rows + "e,@,b,US,\n" + rows))
                .filteredOn("a"::equals)
                .as("the sound rows")
                .hasSize(20);
    }

    @Test
    void norOneThatComesFirstOrBesideAnUnreadLastColumn() throws IOException {
        assertThat(tracks(SPARE, HEADER + "e,u,@,US,\n" + "e,u,@,a,US,\n".repeat(2)))
                .containsExactly("invalid", "a", "a");
        String header = "event_id,user,time,track,region,playlist\n";
        assertThat(tracks(SPARE, header + "e,@,b,US,p,\n" + "e,u,@,a,US,p,\n".repeat(2)))
                .containsExactly("invalid", "a", "a");
    }

    @Test
    void aPaddedColumnSpoilsNoRowThatEndsInASeparator() throws IOException {
        for (String header :
                List.of("event_id,user,time,track,ms,region\n", "event_id,user,time,track,region,note\n")) {
            assertThat(tracks(SPARE, header + "e, 7,@,a,   42,US,\n".repeat(3))).containsOnly("a");
        }
    }

    @Test
    void rowsWithTheirTimeInAFallbackStillExposeMovedColumns() throws IOException {
        String moved = "e,u,,@,10,000 Days,\n";
        String rows = "event_id,user,time,seen,track,note\n" + moved + "e,u,,@,a,\n" + moved + "e,u,,@,b,\n";
        assertThat(tracks(layout(Map.of("time", List.of("time", "seen")), List.of()), rows))
                .containsExactly("invalid", "a", "invalid", "b");
    }

    @Test
    void aQuotedCommaHidesNoHeaderAfterItsRow() {
        String first = "event_id,note,time,user,track,region\ne,\"Hello, World\",@,u";
        assertThatIOException()
                .isThrownBy(() -> tracks(PLAIN, first + "event_id,user,time,note,region,track\ne,u,@,n,US,b"))
                .withMessageContaining("another header");
    }

    @Test
    void theSameHeaderAfterARowCostsOnlyThatRow() throws IOException {
        for (String end : List.of(",", ",\"a;b\"")) {
            String file = HEADER.strip() + end + "\ne,u,@,a,US,";
            assertThat(tracks(PLAIN, file + "\ne,u,@,c" + file)).containsExactly("a", "invalid", "a");
        }
    }

    @Test
    void aNullInAKeyFieldIsTextOnlyWithoutAFallback() throws IOException {
        String rows = "event_id,user,time,track,isrc\ne,u,@,NULL,a\ne,u,@,\"NULL\",b\ne,u,@,NULL,NULL\n";

        assertThat(tracks(layout(Map.of("track", List.of("track", "isrc")), List.of()), rows))
                .containsExactly("a", "NULL", "invalid");
        assertThat(tracks(layout(Map.of(), List.of()), rows)).containsExactly("NULL", "NULL", "NULL");
    }

    @Test
    void aLoneWideRowIsRefusedIfItsLastColumnIsReadButMayBeEmpty() throws IOException {
        String moved = "event_id,user,time,track,region,device\ne,u,@,Hello, World,US,\n";

        assertThat(tracks(layout(Map.of("user", List.of("user", "device")), List.of()), moved))
                .containsExactly("invalid");
        assertThat(tracks(layout(Map.of(), List.of(Condition.oneOf("device", List.of("")))), moved))
                .containsExactly("invalid");
    }

    private static EventLayout layout(Map<String, List<String>> names, List<Condition> conditions) {
        return new EventLayout(List.of("track"), names, conditions, TimeFormat.RFC_3339, true);
    }

    /** Of the rows that are not skipped. An @ stands for a time. */
    private static List<String> tracks(EventLayout layout, String csv) throws IOException {
        byte[] file = csv.replace("@", EventReaderTest.TIME).getBytes(UTF_8);
        EventReader reader = EventReader.open(new ByteArrayInputStream(file), null, layout, Arrivals.CERTAIN);
        List<String> tracks = new ArrayList<>();
        for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
            if (!event.isSkipped()) {
                tracks.add(event.problem() != null ? "invalid" : event.field(0).toString());
            }
        }
        return tracks;
    }
}
