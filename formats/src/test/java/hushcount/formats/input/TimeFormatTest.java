package hushcount.formats.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.input.TimeFormat.Unit;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeFormatTest {
    private static Instant parse(String text, Unit unit, ZoneId zone, String pattern) {
        byte[] bytes = text.getBytes(UTF_8);
        return Instant.ofEpochMilli(TimeFormat.fromOptions(unit, zone, pattern).parseMillis(bytes, bytes.length));
    }

    @Test
    void agreesWithTheJdkOnAnyTimeAndOffset() {
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            Instant time = Instant.ofEpochSecond(
                    random.nextLong(-62_000_000_000L, 253_000_000_000L), random.nextInt(1_000_000_000));
            ZoneOffset offset = ZoneOffset.ofTotalSeconds(60 * random.nextInt(-1080, 1081));
            String text = DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(offset));
            assertThat(Rfc3339.parseMillis(text)).as(text).isEqualTo(time.toEpochMilli());
        }
    }

    @Test
    void aWholeNumberReadsAsItDoesWithAPoint() {
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            String digits = "0".repeat(i % 2) + (random.nextLong() >>> random.nextInt(1, 40));
            for (Unit unit : Unit.values()) {
                assertThat(outcome(digits, unit)).as("%s %s", digits, unit).isEqualTo(outcome(digits + ".0", unit));
            }
        }
    }

    private static String outcome(String text, Unit unit) {
        try {
            return parse(text, unit, null, null).toString();
        } catch (DateTimeException refusal) {
            return "refused";
        }
    }

    @Test
    void aRoundDoubleAsJavaWritesItIsExact() {
        assertThat(parse(Double.toString(1_772_773_000), Unit.S, null, null)).isEqualTo("2026-03-06T04:56:40Z");
    }

    @ParameterizedTest
    @CsvSource({
        "2026-03-06t05:00:00z,,,",
        "2026-03-06 06:00:00+01,,,",
        "2026-03-06 05:00:00.000000 UTC,,,",
        "2026-03-05T23:30-0530,,,",
        "1772773200,S,,",
        "1772773200000,MS,,",
        "1772773200000000999,NS,,",
        "2026-03-06 06:00:00,,Europe/Berlin,",
        "06.03.2026 06:00,,Europe/Berlin,dd.MM.yyyy HH:mm",
        "6/3/26 5:00,,UTC,d/M/yy H:mm",
        "1.7727732E9,S,,",
        "06.03.2026 13:00 CST,,Asia/Shanghai,dd.MM.yyyy HH:mm z",
        "05.03.2026 23:00 CST,,America/Chicago,dd.MM.yyyy HH:mm z",
        "06.03.2026 05:00 UTC,,,dd.MM.yyyy HH:mm z",
        "06.03.2026 05:00 GMT,,Asia/Shanghai,dd.MM.yyyy HH:mm z",
        "06.03.2026 06:00 +01:00,,,dd.MM.yyyy HH:mm z",
        "06.03.2026 06:00 Europe/Oslo,,,dd.MM.yyyy HH:mm VV",
        "06.03.2026 13:00 +0800 CST,,,dd.MM.yyyy HH:mm Z z",
        "05.03.2026 21:00 Pacific Standard Time,,,dd.MM.yyyy HH:mm zzzz",
    })
    void readsWhatIsUnambiguous(String text, Unit unit, ZoneId zone, String pattern) {
        assertThat(parse(text, unit, zone, pattern)).isEqualTo("2026-03-06T05:00:00Z");
    }

    @ParameterizedTest
    @CsvSource({
        "2026-03-06T05:00:00,,,,--time-zone",
        "1772773200,,,,--time-unit",
        "1772773200,MS,,,in the given unit",
        "1772773200000,S,,,in the given unit",
        "2026-02-29T05:00:00Z,,,,not a valid time",
        "2026-03-06T24:00:00Z,,,,not a valid time",
        "2026-03-06T05:00:0,,,,not a valid time",
        "2026-03-06,,,,not a valid time",
        "2026-10-25 02:30:00,,Europe/Berlin,,happens twice",
        "2026-03-29 02:30:00,,Europe/Berlin,,does not exist",
        "31.02.2026 06:00,,UTC,dd.MM.yyyy HH:mm,--time-format",
        "1.77277E+12,MS,,,rounded by a spreadsheet",
        "1.77E+09,S,,,rounded by a spreadsheet",
        "6/3/26 5:00,,UTC,d/M/y H:mm,year 26",
        "06.03.2026 13:00 CST,,,dd.MM.yyyy HH:mm z,ambiguous",
        "06.03.2026 13:00 IST,,Asia/Shanghai,dd.MM.yyyy HH:mm z,ambiguous",
        "06.07.2026 13:00 PST,,America/Los_Angeles,dd.MM.yyyy HH:mm z,ambiguous",
        "06/03/2026 05:00,,UTC,DD/MM/YYYY HH:mm,dd/MM/yyyy",
        "06/03/2026 05:00,,UTC,%d/%m/%Y %H:%M,dd/MM/yyyy",
        "06/03/2026 05:00,,UTC,dd/MM/yyyy hh:mm,does not give a date and a time",
    })
    void refusesTheRestByName(String text, Unit unit, ZoneId zone, String pattern, String reason) {
        assertThatThrownBy(() -> parse(text, unit, zone, pattern)).hasMessageContaining(reason);
    }

    @ParameterizedTest
    @CsvSource({
        "2026-07-06 10:30 BST,Europe/London,2026-07-06T09:30:00Z",
        "2026-11-01 01:30 EDT,America/New_York,2026-11-01T05:30:00Z",
        "2026-11-01 01:30 EST,America/New_York,2026-11-01T06:30:00Z"
    })
    void anAbbreviationIsOneOfTheGivenZone(String text, ZoneId zone, Instant expected) {
        assertThat(parse(text, null, zone, "yyyy-MM-dd HH:mm z")).isEqualTo(expected);
    }

    @Test
    void aLeapSecondStaysInItsMinute() {
        assertThat(parse("2016-12-31T23:59:60.5Z", null, null, null)).isEqualTo("2016-12-31T23:59:59.999Z");
    }
}
