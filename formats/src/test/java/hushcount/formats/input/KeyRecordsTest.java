package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.output.Column;
import hushcount.formats.output.RowFormat;
import hushcount.formats.output.RowWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyRecordsTest {
    private static final EventLayout REGIONS = EventLayout.ofFields(List.of("region"), List.of(), Map.of());

    private List<String> notes = List.of();

    @ParameterizedTest
    @ValueSource(strings = {"region\n US ", "region\n\" US \"", "{\"region\":\" US \"}", "[{\"region\":\" US \"}]"})
    void spacesAroundAKeyAreTakenOffInEveryFormatUnlessTheyAreToBeKept(String file) throws IOException {
        assertThat(read(file, false)).containsExactly("US");
        assertThat(notes).singleElement().asString().contains("spaces: 1", "--keep-spaces");
        assertThat(read(file, true)).containsExactly(" US ");
        assertThat(notes).isEmpty();
    }

    @Test
    void aNoBreakSpaceIsOneTooAndAKeyNeedsMoreThanSpaces() throws IOException {
        assertThat(read("region\nUS\u00A0\nDE\0", false)).containsExactly("US", "DE");
        assertThatThrownBy(() -> read("{\"region\":\" \"}", false)).hasMessageContainingAll("line 1", "only spaces");
    }

    @ParameterizedTest
    @EnumSource(names = {"CSV", "NDJSON", "JSON"})
    void whatHushcountWritesIsReadBackExactly(RowFormat format) throws IOException {
        List<String> regions = List.of(" US ", "NULL", "\\N", "=1", "a,\"b\"", "rows", "]}");
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        RowWriter rows = format.open(
                file,
                List.of(
                        new Column("region", Column.Type.TEXT),
                        new Column("count", Column.Type.INTEGER),
                        new Column("stddev", Column.Type.REAL)),
                Map.of("key", List.of("rows"), "sum", Map.of("rows", List.of(1))));
        for (String region : regions) {
            rows.write(Stream.of(region, 1L, 0.0).toArray());
        }
        rows.finish();

        assertThat(read(file.toString(UTF_8), false)).isEqualTo(regions);
    }

    @Test
    void aConditionsNameThatNoRecordHasIsFound() throws IOException {
        EventLayout layout = new EventLayout(
                List.of(),
                Map.of(),
                List.of(Condition.noneOf("bot", List.of("1")), Condition.noneOf("tset", List.of("1"))),
                TimeFormat.RFC_3339,
                false);
        UnseenNames unseen = UnseenNames.ofConditions(layout);
        JsonEventParser parser = new JsonEventParser(layout);
        assertThat(unseen.names()).isEmpty();

        unseen.note(parser.parse("{\"bot\":null}".getBytes(UTF_8)));
        unseen.note(parser.parse("{\"test\":1}".getBytes(UTF_8)));

        assertThat(unseen.names()).containsExactly("tset");
    }

    @Test
    void aRefusalSaysWhetherANameIsAbsentWhateverItsWords() {
        Map.of(
                        "track,title\nt1,First\n", true,
                        "{\"track\":\"t1\"}\n", true,
                        "region,region,has no column\nSE,SE,x\n", false,
                        "{\"region\":null}\n", false)
                .forEach((file, lacksName) -> assertThatThrownBy(() -> read(file, false))
                        .isInstanceOfSatisfying(
                                BadInputException.class,
                                refusal ->
                                        assertThat(refusal.lacksName()).as(file).isEqualTo(lacksName)));
    }

    private List<String> read(String file, boolean keepsSpaces) throws IOException {
        KeyRecords records = new KeyRecords(new ByteArrayInputStream(file.getBytes(UTF_8)), REGIONS, keepsSpaces);
        List<String> values = new ArrayList<>();
        while (records.next()) {
            values.add(records.value(0));
        }
        notes = records.notes();
        return values;
    }
}
