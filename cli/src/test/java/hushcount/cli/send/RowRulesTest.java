package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hushcount.cli.api.Failure;
import hushcount.formats.input.RecordParser;
import hushcount.server.ingest.PlannedFields;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowRulesTest {
    private static final int EVE = (int) LocalDate.of(2026, 3, 6).toEpochDay();
    private static final byte[] PLAY = """
            {"user": "u", "time": "2026-03-07T00:01:00Z", "track": "t", "artist": "Ada"}""".getBytes(UTF_8);

    @Test
    void anEventThatIsReadBeforeItsDayIsPlannedCannotCountHoweverLongItWaits() throws IOException {
        PlannedFields.OfDay eve = new PlannedFields.OfDay(EVE, List.of("track"));
        PlannedFields.OfDay day = new PlannedFields.OfDay(EVE + 1, List.of("track", "artist"));

        assertThat(Instant.ofEpochMilli(rowUnder(List.of(eve), PLAY).timeToSendMillis()))
                .isAfter("2999-01-01T00:00:00Z");
        assertThat(Instant.ofEpochMilli(rowUnder(List.of(eve, day), PLAY).timeToSendMillis()))
                .isEqualTo("2026-03-07T00:01:00Z");
    }

    @Test
    void aWrongTimeFormatIsAWrongCommandLine() {
        LayoutOptions options = new LayoutOptions();
        options.pattern = "{";

        Failure failure = catchThrowableOfType(Failure.class, () -> RowRules.fixed(options, List.of("track"), true));

        assertThat(failure.isMisuse()).as("a wrong pattern is misuse").isTrue();
    }

    @Test
    void aPlayThatLacksItsDaysFieldIsRefusedAndGetsNoOtherId() throws IOException {
        List<PlannedFields.OfDay> days = List.of(
                new PlannedFields.OfDay(EVE, List.of("track")), new PlannedFields.OfDay(EVE + 1, List.of("album")));

        assertThat(rowUnder(days, playOfTheEve("\"album\": \"A\"")).problem()).contains("needs \"track\"");
        byte[] whole = playOfTheEve("\"album\": \"A\", \"track\": \"t\"");
        assertThat(idUnder(days, whole)).isEqualTo(idUnder(days.subList(0, 1), whole));
    }

    private static byte[] playOfTheEve(String fields) {
        return ("{\"user\": \"u\", \"time\": \"2026-03-06T23:58:00Z\", " + fields + "}").getBytes(UTF_8);
    }

    private static String idUnder(List<PlannedFields.OfDay> days, byte[] play) throws IOException {
        return rowUnder(days, play).value(Row.EVENT_ID);
    }

    private static Row rowUnder(List<PlannedFields.OfDay> days, byte[] play) throws IOException {
        LayoutOptions options = new LayoutOptions();
        options.idsFromContent = true;
        List<String> fields = days.getLast().fields();
        RowRules rules =
                new RowRules(options, true, () -> fields, new DayFields(() -> new PlannedFields(days, EVE), null)::of);
        Row row = new Row(fields);
        rules.load(
                row,
                new RowRules.Origin("plays", 1, null, RecordParser.JSON),
                RecordParser.JSON.parse(play, rules.layout(fields)),
                () -> play);
        return row;
    }
}
