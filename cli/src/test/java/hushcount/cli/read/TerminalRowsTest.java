package hushcount.cli.read;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

class TerminalRowsTest {
    private static final String ROW = """
            {'track': 't', 'count': 7000, 'stddev': 50.5, 'low': 6900, 'high': 7100,
             'estimate': 9000, 'estimate_low': 8500, 'estimate_high': 9900, 'refused_percent': 20, 'saturated': false}""";

    private static ObjectNode json(String text) {
        return (ObjectNode) Json.MAPPER.readTree(text.replace('\'', '"'));
    }

    private static TerminalRows of(String changed) {
        return new TerminalRows(List.of(json(ROW).setAll(json("{" + changed + "}"))), false);
    }

    private static List<String> lines(TerminalRows rows) {
        return rows.table()
                .toString()
                .lines()
                .map(line -> line.strip().replaceAll("  +", "; "))
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'listed': true                               | 9,000; 8,500 to 9,900; good
            'estimate_high': 11000                       | 9,000; 8,500 to 11,000; fair
            'estimate_low': 6000                         | 9,000; 6,000 to 9,900; rough
            'estimate': null, 'saturated': true          | 7,000; 6,900 or more; at least
            'estimate': 99000, 'saturated': true         | 7,000; 6,900 or more; at least
            'estimate_low': 0                            | 9,000; 0 to 9,900; noise
            'unconfirmed': true                          | 9,000; 8,500 to 9,900; noise
            'estimate_high': 9901                        | 9,000; 8,500 to 9,901; fair
            'count': null                                | unknown
            """)
    void aRowHasOneFigureItsIntervalAndAWordThatIsExplained(String changed, String shown) {
        assertThat(lines(of(changed))).containsExactly("track; total; 95% interval; quality", "t; " + shown);
        assertThat(of(changed).notes()).singleElement().asString().startsWith(shown.replaceFirst(".*; ", "") + ": ");
    }

    @Test
    void aCountOfListenersIsNotReplacedByAnEstimateOfEvents() {
        assertThat(lines(new TerminalRows(List.of(json(ROW)), true))).endsWith("t; 7,000; 6,900 to 7,100; good");
    }

    @Test
    void aSaturatedPartialOrDelayedChangeSaysSo() {
        String change = """
                'change': 500, 'change_low': 400, 'change_high': 600, 'change_estimate': null, 'change_saturated': true,
                'change_since': 'then', 'missing_minutes': 40""";
        assertThat(lines(of(change)))
                .containsExactly(
                        "track; change; 95% interval; quality; change_since; missing_minutes",
                        "t; 500; 400 or more; at least; then; 40");
        assertThat(of(change).notes()).anyMatch(note -> note.contains("only part of its period"));
        assertThat(lines(of(change + ", 'delayed': true")).getLast()).contains("delayed");
    }

    @Test
    void aFigureThatLacksEventsHasNoUpperEndAndIsNeverGood() {
        assertThat(lines(of("'incomplete': true")).getLast()).endsWith(" or more; incomplete");
        String laterHour =
                "'incomplete': true, 'change_incomplete': false, 'change': 900, 'change_low': 880, 'change_high': 920";
        assertThat(lines(of(laterHour)).getLast()).endsWith("880 to 920; good");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'movement': -70, 'movement_low': -90, 'movement_high': -50, 'moved': true                | -70; -90 to -50; fell
            'movement': 20, 'movement_low': -9, 'movement_high': 49, 'moved': false                  | 20; -9 to 49; unclear
            'movement': 70, 'movement_low': 50, 'movement_high': 90, 'moved': null, 'delayed': true  | 70; 50 to 90; delayed
            'movement': 70, 'moved': null, 'incomplete': true                                        | 70; incomplete
            'movement': null, 'moved': null, 'saturated': true                                       | unknown
            """)
    void aMoverSaysWhichWayItWentOrWhyThatIsNotKnown(String row, String shown) {
        assertThat(lines(new TerminalRows(List.of(json("{" + row + "}")), false)))
                .endsWith(shown);
    }

    @Test
    void aKeyThatIsUnconfirmedTodayMayHaveAClearWeek() {
        assertThat(lines(of("'unconfirmed': true, 'change': 900, 'change_low': 880, 'change_high': 920"))
                        .getLast())
                .contains("good");
    }

    @Test
    void aWeekOfWhichOnlyTheLastDayHasAnEstimateIsALowerBound() {
        TerminalRows week = of(
                "'change': 900, 'change_low': 880, 'change_high': 920, 'change_estimate': null, 'change_saturated': null");

        assertThat(lines(week)).endsWith("t; 900; 880 or more; at least");
    }

    @Test
    void anUnlistedKeyMayBeMisspelt() {
        assertThat(of("'listed': false").notes()).anyMatch(note -> note.contains("check the spelling"));
    }
}
