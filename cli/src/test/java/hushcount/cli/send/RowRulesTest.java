package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hushcount.cli.api.Failure;
import hushcount.fixtures.KnownBug;
import hushcount.formats.input.RecordParser;
import hushcount.server.ingest.PlannedFields;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowRulesTest {
    private static final int EVE = (int) LocalDate.of(2026, 3, 6).toEpochDay();
    private static final byte[] PLAY = """
            {"user": "u", "time": "2026-03-07T00:01:00Z", "track": "t", "artist": "Ada"}""".getBytes(UTF_8);

    @Test
    @KnownBug(ids = "A2", shownBy = "the id once its day is planned")
    void anEventThatIsReadBeforeItsDayIsPlannedKeepsItsId() throws IOException {
        PlannedFields.OfDay eve = new PlannedFields.OfDay(EVE, List.of("track"));
        PlannedFields.OfDay day = new PlannedFields.OfDay(EVE + 1, List.of("track", "artist"));

        assertThat(idUnder(List.of(eve, day)))
                .as("the id once its day is planned")
                .isEqualTo(idUnder(List.of(eve)));
    }

    @Test
    @KnownBug(ids = "R24", shownBy = "a wrong pattern is misuse")
    void aWrongTimeFormatIsAWrongCommandLine() {
        LayoutOptions options = new LayoutOptions();
        options.pattern = "{";

        Failure failure = catchThrowableOfType(Failure.class, () -> RowRules.fixed(options, List.of("track"), true));

        assertThat(failure.isMisuse()).as("a wrong pattern is misuse").isTrue();
    }

    @Test
    void playsThatLackTheirDaysFieldAreToldApartByItsReplacement() throws IOException {
        List<PlannedFields.OfDay> days = List.of(
                new PlannedFields.OfDay(EVE, List.of("track")), new PlannedFields.OfDay(EVE + 1, List.of("album")));

        assertThat(idUnder(days, playOfTheEve("\"album\": \"A\"")))
                .isNotEqualTo(idUnder(days, playOfTheEve("\"album\": \"B\"")));
        byte[] whole = playOfTheEve("\"album\": \"A\", \"track\": \"t\"");
        assertThat(idUnder(days, whole)).isEqualTo(idUnder(days.subList(0, 1), whole));
    }

    private static byte[] playOfTheEve(String fields) {
        return ("{\"user\": \"u\", \"time\": \"2026-03-06T23:58:00Z\", " + fields + "}").getBytes(UTF_8);
    }

    private static String idUnder(List<PlannedFields.OfDay> days) throws IOException {
        return idUnder(days, PLAY);
    }

    private static String idUnder(List<PlannedFields.OfDay> days, byte[] play) throws IOException {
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
        return row.value(Row.EVENT_ID);
    }
}
