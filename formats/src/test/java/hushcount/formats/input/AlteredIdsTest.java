package hushcount.formats.input;

import static hushcount.formats.input.EventReaderTest.TIME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ids as pandas, Superset, Metabase, ClickHouse, PostgreSQL, MySQL and Spark write them. */
class AlteredIdsTest {
    private static final String COMMAS = "event_id,time,user,track\n";
    private static final String TABS = "event_id\ttime\tuser\ttrack\n";

    private final List<String> warnings = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            77.0~77
            100.00~100
            -5.0~-5
            0.0~0
            77,0~77
            1.2345678E7~12345678
            1,234,567~1234567
            1,000~1000
            1,234.00~1234
            1.234.567~1234567
            1 234 567~1234567
            1\u202F234~1234
            1\u2019234~1234
            12,34,567~1234567
            '-Xq9~-Xq9
            '+44~+44
            '=a\\|b~=a|b
            '@home~@home
            '%d~%d
            '-5~-5
            ="007"~007
            b'abc'~abc
            ObjectId(5f1d7f3e9d1e8a0012345678)~5f1d7f3e9d1e8a0012345678
            """)
    void aChangedIdIsRefusedUntilItsUserSaysWhatItIs(String written, String real) throws IOException {
        String cell = '"' + written.replace("\"", "\"\"") + '"';
        String rows = COMMAS + "e,#,u," + cell + "\ne,#," + cell + ",t\n";

        assertThat(read(rows, null))
                .hasSize(2)
                .allSatisfy(problem ->
                        assertThat(problem).contains(written, "--csv restore to read it as " + real, "as-written"));
        assertThat(read(rows, "restore")).containsExactly("u " + real, real + " t");
        assertThat(partsOf(cell + ",#,u,t", null)).isEmpty();
        assertThat(partsOf(cell + ",#,u,t", "restore")).startsWith(real);
        assertThat(read(rows, "as-written")).containsExactly("u " + written, written + " t");
        assertThat(warnings).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"77", "007", "2.5", "1.2.3", "-Xq9", "'Tis", "1e5", "1E5", "99 Problems", "b", "AC\\DC"})
    void otherIdsAreReadWithoutAWord(String id) throws IOException {
        assertThat(read(TABS + "e\t#\tu\t" + id, null)).containsExactly("u " + id);
        assertThat(read(TABS + "e\t#\tu\t" + id, "restore")).containsExactly("u " + id);
        assertThat(warnings).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"12.345", "192.168.100.200", "'39"})
    void aFormThatRealIdsOftenHaveIsReadWithOneWarning(String id) throws IOException {
        assertThat(read(COMMAS + ("e,#,u," + id + "\n").repeat(2), null)).containsOnly("u " + id);
        assertThat(warnings).singleElement().asString().contains("\"track\"", id);
    }

    @Test
    void soIsJsonsText() throws IOException {
        assertThat(read(EventReaderTest.json("\"77.0\""), null)).containsExactly("u 77.0");
        assertThat(warnings).singleElement().asString().contains("77.0", "fraction");
    }

    @Test
    void aListenerWithAFractionIsRefusedInJsonToo() throws IOException {
        String event = "{\"event_id\":\"e\",\"time\":\"#\",\"user\":\"77.0\",\"track\":\"t\"}";

        assertThat(read(event, null)).singleElement().asString().contains("\"user\" (77.0)", "--csv restore");
        assertThat(read(event, "restore")).containsExactly("77 t");
        assertThat(read(event, "as-written")).containsExactly("77.0 t");
    }

    @Test
    void threeZerosAfterADotHaveTwoReadingsAndGetNeither() throws IOException {
        assertThat(read(COMMAS + "e,#,u,77.000", null).getFirst()).contains("whole numbers");
        assertThat(read(COMMAS + "e,#,u,77.000", "restore").getFirst()).contains("whole numbers");
        assertThat(read(COMMAS + "e,#,u,1077.000", "restore")).containsExactly("u 1077");
        assertThat(read(COMMAS + "e,#,u,77.000", "as-written")).containsExactly("u 77.000");
    }

    @Test
    void aCellThatIsTakenWithoutRestoreIsTheSameIdWithIt() throws IOException {
        List<String> pieces = List.of("1", "7", "77", "0", "00", "000", "345", ".", ".", ",", " ", "'", "-", "E7");
        Random random = new Random(7);
        int refused = 0;
        for (int round = 0; round < 5000; round++) {
            String cell = random.ints(random.nextInt(1, 6), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining("", "\"", "\""));
            String row = List.of(cell + ",#,u,t", "e,#," + cell + ",t", "e,#,u," + cell)
                    .get(round % 3);

            List<String> plain = partsOf(row, null);

            refused += plain.isEmpty() ? 1 : 0;
            if (!plain.isEmpty()) {
                assertThat(partsOf(row, "restore")).as(row).isEqualTo(plain);
            }
        }
        assertThat(refused).isBetween(50, 2500);
    }

    /** None if the row is refused. */
    private static List<String> partsOf(String row, String habits) throws IOException {
        ParsedEvent event = EventReader.open(
                        new ByteArrayInputStream((COMMAS + row.replace("#", TIME)).getBytes(UTF_8)),
                        null,
                        EventLayout.standard(List.of("track")).withHabits(CsvHabit.parse(habits)))
                .next();
        return event.problem() != null
                ? List.of()
                : List.of(
                        event.eventId().toString(),
                        event.user().toString(),
                        event.field(0).toString());
    }

    @Test
    void digitsThatADoubleMayHaveLostAreNotRestored() throws IOException {
        assertThat(read(COMMAS + "e,#,u,9007199254740992.0\ne,#,u,1.2345678901234568E16", "restore"))
                .hasSize(2)
                .allMatch(problem -> problem.contains("lost digits"));
    }

    @Test
    void aConditionIsNotMissedForAFraction() throws IOException {
        String rows = "event_id,time,user,track,bot\ne,#,u,t,1.0\ne,#,u,t,2.0";
        Condition noBots = Condition.noneOf("bot", List.of("1"));

        assertThat(read(rows, null, noBots))
                .hasSize(2)
                .endsWith("u t")
                .first()
                .asString()
                .contains("\"bot\" (1.0)");
        assertThat(read(rows, "restore", noBots)).containsExactly("u t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '~', quoteCharacter = '`', textBlock = """
            Don\\'t Stop~Don't Stop
            AC\\\\DC~AC\\DC
            "Heroes"~"Heroes"
            "Heroes" (Live)~"Heroes" (Live)
            \\\\N~\\N
            """)
    void aDumpsCellIsRefusedUntilTheFileIsKnownForOne(String written, String real) throws IOException {
        assertThat(read(TABS + "e\t#\tu\t" + written, null))
                .singleElement()
                .asString()
                .contains("--csv backslashes");
        assertThat(read(TABS + "e\t#\tu\t" + written, "backslashes")).containsExactly("u " + real);
    }

    @Test
    void aDumpKeepsItsNullsAndASpreadsheetItsQuotes() throws IOException {
        assertThat(read(TABS + "e\t#\tu\t\\N", "backslashes").getFirst()).contains("null");
        assertThat(read(TABS + "e\t#\tu\t\"12\"\" Mix\"\ne\t#\tu\t\"a, b\"", null))
                .containsExactly("u 12\" Mix", "u a, b");
    }

    @Test
    void sparksQuotesAreToldOfTheirOption() throws IOException {
        for (String cell : List.of("\"Low Tide (12\\\" Mix)\"", "\"12\\\"\"", "\"\\\"a\\\", b\"")) {
            assertThat(read(COMMAS + "e,#,u," + cell + "\n", null).getFirst()).contains("--csv backslash-quotes");
        }
    }

    @Test
    void anyTextIsReadBackFromEachWritersEscapes() throws IOException {
        Random random = new Random(6);
        for (int round = 0; round < 2000; round++) {
            String text = "x"
                    + random.ints(random.nextInt(8), 0, 9)
                            .mapToObj(at -> "\\\"'\t\n,Nté".substring(at, at + 1))
                            .collect(Collectors.joining());
            String escaped = text.replace("\\", "\\\\");
            String clickHouse =
                    escaped.replace("\t", "\\t").replace("\n", "\\n").replace("'", "\\'");
            String mySql = escaped.replace("\t", "\\\t").replace("\n", "\\\n");
            String spark = '"' + escaped.replace("\"", "\\\"") + '"';

            assertThat(read(TABS + "e\t#\t" + clickHouse + "\t" + mySql + "\n", "backslashes"))
                    .containsExactly(text + " " + text);
            assertThat(read(COMMAS + "e,#," + spark + "," + spark + "\n", "backslash-quotes"))
                    .containsExactly(text + " " + text);
        }
    }

    @Test
    void unknownAndContraryHabitsAreRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CsvHabit.parse("spark"))
                .withMessageContaining("restore");
        assertThatIllegalArgumentException().isThrownBy(() -> CsvHabit.parse("restore,as-written"));
    }

    /** A # stands for a time. */
    private List<String> read(String text, String habits, Condition... conditions) throws IOException {
        EventLayout layout = new EventLayout(List.of("track"), Map.of(), List.of(conditions), TimeFormat.RFC_3339, true)
                .withHabits(CsvHabit.parse(habits));
        EventReader reader = EventReader.open(
                new ByteArrayInputStream(text.replace("#", TIME).getBytes(UTF_8)), null, layout);
        AlteredIds altered = new AlteredIds(warnings::add);
        List<String> events = new ArrayList<>();
        for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
            if (event.problem() != null) {
                events.add(event.problem());
            } else if (!event.isSkipped()) {
                altered.note(event);
                events.add(event.user() + " " + event.field(0));
            }
        }
        return events;
    }
}
