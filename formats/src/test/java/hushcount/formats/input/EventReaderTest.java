package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.input.EventReader.Format;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventReaderTest {
    static final EventLayout LAYOUT = EventLayout.standard(List.of("track"));
    static final String TIME = "2026-03-06T05:00:07Z";
    static final String GOOD = json("\"t\"");
    static final String READ = "e|u|t|" + TIME;
    static final String HEADER = "event_id,user,track,time\n";
    static final String ROW = "e,u,t," + TIME + "\n";

    static String json(String track) {
        return "{\"event_id\":\"e\",\"user\":\"u\",\"track\":" + track + ",\"time\":\"" + TIME + "\"}";
    }

    static List<String> read(InputStream in, Format format, EventLayout layout) throws IOException {
        EventReader reader = EventReader.open(in, format, layout);
        List<String> all = new ArrayList<>();
        for (ParsedEvent e = reader.next(); e != null; e = reader.next()) {
            all.add(
                    e.problem() != null
                            ? e.problem()
                            : e.eventId() + "|" + e.user() + "|" + e.field(0) + "|"
                                    + Instant.ofEpochMilli(e.timeMillis()));
        }
        return all;
    }

    static List<String> read(byte[] bytes, Format format) throws IOException {
        return read(new ByteArrayInputStream(bytes), format, LAYOUT);
    }

    static List<String> read(String text, Format format) throws IOException {
        return read(text.getBytes(UTF_8), format);
    }

    @ParameterizedTest
    @ValueSource(ints = {1025, 60_000, EventReader.MOST_RECORD_BYTES - 200})
    void aMemberThatIsNotReadMayHaveAnyName(int bytes) throws IOException {
        String name = "\"" + "n".repeat(bytes) + "\"";
        String flat = json("\"t\"," + name + ":1");
        String nested = json("\"t\",\"more\":{" + name + ":[]}");
        String broken = json("\"t\"," + name + ":}");

        assertThat(read("[" + String.join(",", flat, nested, GOOD) + "]", Format.JSON))
                .containsExactly(READ, READ, READ);
        assertThat(read(String.join("\n", flat, nested, broken, nested.replace("user", "who"), GOOD), Format.NDJSON))
                .satisfiesExactly(
                        first -> assertThat(first).isEqualTo(READ),
                        second -> assertThat(second).isEqualTo(READ),
                        third -> assertThat(third).contains("malformed JSON"),
                        fourth -> assertThat(fourth).contains("\"user\" is missing"),
                        last -> assertThat(last).isEqualTo(READ));
    }

    @Test
    void valuesAreTakenAsTheyAre() throws IOException {
        String lines = String.join(
                "\r\n",
                json("\" é€😀 \""),
                " ",
                json("\"\\ud83d\\ude00\\u0000\""),
                json("123456789012345678901234"),
                json("-7"),
                json("0"));
        assertThat(read("\uFEFF" + lines, Format.NDJSON))
                .extracting(event -> event.split("\\|", -1)[2])
                .containsExactly(" é€😀 ", "😀\0", "123456789012345678901234", "-7", "0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            ""|is empty
            null|is null
            1.5|must be text or an integer
            true|must be text or an integer
            ["a"]|must be text or an integer
            "a\\ud800"|half of a surrogate pair
            "a","track":"b"|is given twice
            "unclosed|malformed JSON
            {"a":1|before its closing brace
            """)
    void aBadValueSpoilsOnlyItsLine(String track, String reason) throws IOException {
        List<String> events = read(GOOD + "\n\n" + json(track) + "\n" + GOOD, Format.NDJSON);
        assertThat(events).hasSize(3).startsWith(READ).endsWith(READ);
        assertThat(events.get(1)).startsWith("line 3: ").contains(reason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x", "1", "\"a", "tru", "{", "{}", "}", ",", "[", "/", "-", "\"\\", "\"\\u12"})
    void nothingMayFollowAnEventOnItsLine(String rest) throws IOException {
        List<String> events = read(GOOD + rest + "\n" + GOOD + "\n" + rest + "\n" + GOOD, Format.NDJSON);
        assertThat(events).extracting(READ::equals).containsExactly(false, true, false, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\r", "\r\r", " \r"})
    void aCarriageReturnEndsALineBetweenRecordsButNotInsideOne(String end) throws IOException {
        String inside = json("\"t\",\r\"more\":\r{\"a\":[\r{},\r{}]}");
        assertThat(read(GOOD + end + inside + end + GOOD + end, null)).containsExactly(READ, READ, READ);
    }

    @Test
    void limitsAreExactAndNamed() throws IOException {
        String lines = String.join(
                "\n",
                json('"' + "é".repeat(512) + '"'),
                json("\"x" + "é".repeat(512) + '"'),
                json("\"t\",\"x\":" + "[".repeat(100_000)),
                json("\"t\",\"x\":\"" + "x".repeat(9 << 20) + '"'),
                json("\"t\",\"x\":\"" + "x".repeat(7 << 20) + '"'));
        assertThat(read(lines, Format.NDJSON))
                .containsExactly(
                        "e|u|" + "é".repeat(512) + "|" + TIME,
                        "line 2: \"track\" is longer than 1,024 bytes",
                        "line 3: the JSON is nested more than 64 deep",
                        "line 4: the record is longer than 8 MiB",
                        READ);
    }

    @Test
    void illFormedUtf8IsRefused() throws IOException {
        assertThat(read(json("\"\u00c0\u0080\"").getBytes(ISO_8859_1), Format.NDJSON))
                .containsExactly("line 1: the text is not valid UTF-8");
        assertThat(read((HEADER + "e,u,café," + TIME).getBytes(ISO_8859_1), Format.CSV))
                .singleElement()
                .asString()
                .contains("line 2", "CSV UTF-8");
    }

    @Test
    void anArrayHasOneResultForEachElement() throws IOException {
        assertThat(read("[\n" + GOOD + ",\n 7, " + json("\"],\\\"\"") + "\n]\n", null))
                .containsExactly(READ, "line 3: an event must be a JSON object", "e|u|],\"|" + TIME);
        assertThat(read(" [ ] ", Format.JSON)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "%s", "[%s", "[%s,", "[%1$s %1$s]", "[%1$s,,%1$s]", "[%s]]", "[%s}]"})
    void aBrokenArrayIsRefusedWhole(String shape) {
        assertThatThrownBy(() -> read(shape.replace("%1$s", GOOD).replace("%s", GOOD), Format.JSON))
                .isInstanceOf(BadInputException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "event_id,user,track,time\ne,u,t,@",
                "\uFEFFEvent_ID;User; Track ;TIME\r\n;;;\r\n\r\ne;u;t;@\r\n;;;\r\n",
                "time, event_id, \"user\" , track  \n@, e,  \"u\" , t \n",
                "sep=;\nevent_id;user;track;time\ne;u;t;@\n",
                ",,,\n\ntime\ttrack\tuser\tevent_id\r@\tt\tu\te\r",
                "\"event_id\",\"user\",\"track\",\"time\",note,,\n\"e\",\"u\",\"t\",\"@\",\"two\nlines, \"\"quoted\"\"\"\n",
            })
    void spreadsheetsGiveTheSameEvent(String csv) throws IOException {
        String text = csv.replace("@", TIME);
        assertThat(read(text, Format.CSV)).containsExactly(READ);
        assertThat(read(("\uFEFF" + text.replace("\uFEFF", "")).getBytes(UTF_16LE), null))
                .containsExactly(READ);
    }

    @ParameterizedTest
    @ValueSource(strings = {"e,u,\"t,@", "e,u,\"t\"x,@", "e,u,t", "e,u,t,t,@", "\"", "e,u,,@"})
    void aBadRowSpoilsNoOther(String row) throws IOException {
        List<String> events =
                read(HEADER + row.replace("@", TIME) + "\n" + ROW + "e,u,\"t\"," + TIME + "\n" + ROW, Format.CSV);
        assertThat(events.getFirst()).startsWith("line 2: ");
        assertThat(events.subList(1, events.size())).containsExactly(READ, READ, READ);
    }

    @Test
    void spacesInCsvCountUnlessTheHeaderHasThemToo() throws IOException {
        assertThat(read("event_id, user,track,time\ne, u, t ," + TIME, Format.CSV))
                .containsExactly("e|u| t |" + TIME);
    }

    @Test
    void aCommentDoesNotMakeNdjsonPassForCsv() throws IOException {
        assertThat(read("# plays\n// of March\n```json\n" + GOOD, null))
                .hasSize(4)
                .endsWith(READ);
    }

    @Test
    void aHeaderMayHaveSpacesForUnderscores() throws IOException {
        assertThat(read("Event ID,User,Track,Time\n" + ROW, Format.CSV)).containsExactly(READ);
    }

    @Test
    void aHeaderMustNameEachColumnOnce() {
        assertThatThrownBy(() -> read(ROW, Format.CSV)).hasMessageContaining("no column \"event_id\"");
        assertThatThrownBy(() -> read("Plays in March,,\n" + HEADER + ROW, Format.CSV))
                .hasMessageContaining("no title");
        assertThatThrownBy(() -> read("user," + HEADER, Format.CSV))
                .hasMessageContaining("more than one column \"user\"");
    }

    @Test
    void namesMayBeMappedAndNested() throws IOException {
        EventLayout layout = new EventLayout(
                List.of("track"),
                Map.of(
                        "event_id",
                        List.of("id"),
                        "user",
                        List.of("who.id"),
                        "track",
                        List.of("what.song.id"),
                        "time",
                        List.of("ts")),
                List.of(),
                TimeFormat.fromOptions(TimeFormat.Unit.S, null, null),
                true);
        String line = "{\"id\":\"e\",\"who.id\":\"u\",\"what\":{\"id\":1,\"song\":{\"id\":\"t\"}},\"ts\":1772773207.0}";
        assertThat(read(new ByteArrayInputStream(line.getBytes(UTF_8)), null, layout))
                .containsExactly(READ);
    }
}
