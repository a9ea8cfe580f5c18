package hushcount.formats.input;

import static hushcount.formats.input.EventReaderTest.GOOD;
import static hushcount.formats.input.EventReaderTest.HEADER;
import static hushcount.formats.input.EventReaderTest.READ;
import static hushcount.formats.input.EventReaderTest.ROW;
import static hushcount.formats.input.EventReaderTest.TIME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that look readable and mean something else. Each is read rightly, or its cause is named. */
class MisleadingInputTest {
    private static final EventLayout FROM_OPTIONS =
            new EventLayout(List.of("track"), Map.of(), List.of(), TimeFormat.fromOptions(null, null, null), true);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MMM d, yyyy, h:mm:ss a z|Sep 6, 2026, 4:59:00\u202FPM UTC
            MMM d, yyyy, h:mm:ss\u202Fa z|Sep 6, 2026, 4:59:00\u202FPM UTC
            d MMM yyyy HH:mm z|6 Sept 2026 16:59 UTC
            d MMMM yyyy HH:mm z|6\u00A0September 2026 16:59 UTC
            yyyy-MM-dd, h:mm a z|2026-09-06, 4:59 p.m. UTC
            """)
    void aTimeIsReadAsLocalesSpellIt(String pattern, String time) {
        byte[] text = time.getBytes(UTF_8);
        assertThat(TimeFormat.fromOptions(null, null, pattern).parseMillis(text, text.length))
                .isEqualTo(Instant.parse("2026-09-06T16:59:00Z").toEpochMilli());
    }

    @Test
    void everyRecordOfATopicMayStartWithAByteOrderMark() {
        JsonEventParser parser = new JsonEventParser(FROM_OPTIONS);
        String record = "\uFEFF{\"event_id\": \"e\", \"user\": \"u\", \"track\": \"t\", \"time\": \"" + TIME + "\"}";
        for (int n = 0; n < 3; n++) {
            assertThat(parser.parse(record.getBytes(UTF_8)).problem()).isNull();
        }
    }

    @Test
    void aSpaceAfterEachCommaDoesNotBecomePartOfEveryValue() throws IOException {
        assertThat(read("time,event_id,user,track\n@, e, u, t\n@,e,u, t"))
                .satisfiesExactly(
                        spaced -> assertThat(spaced).contains("a space follows each separator"),
                        single -> assertThat(single).isEqualTo("e|u| t|" + TIME));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Connecting to db1, please wait\n", "[INFO] starting\r\n[INFO] ready\r\n"})
    void ndjsonAfterLinesOfALogIsNdjson(String log) throws IOException {
        assertThat(read(log + "{\"event_id\": \"e\", \"user\": \"u\", \"track\": \"t\", \"time\": \"@\"}"))
                .hasSize((int) log.lines().count() + 1)
                .endsWith("e|u|t|" + TIME);
    }

    @Test
    void theCsvOfMoversIsReadWithoutItsFormulaGuards() throws IOException {
        assertThat(readKeys("track,region,movement,movement_low\n'-aBc,US,3,0"))
                .isEqualTo(readKeys("track,region,count,stddev\n'-aBc,US,3,0"));
    }

    /** An @ stands for a time. */
    private static List<String> read(String text) throws IOException {
        return read(text.replace("@", TIME).getBytes(UTF_8));
    }

    private static List<String> read(byte[] bytes) throws IOException {
        return EventReaderTest.read(new ByteArrayInputStream(bytes), null, FROM_OPTIONS);
    }

    private static List<String> readKeys(String text) throws IOException {
        return readKeys(text, List.of("track", "region"));
    }

    private static List<String> readKeys(String text, List<String> fields) throws IOException {
        EventReader reader = EventReader.open(
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                null,
                EventLayout.ofFields(fields, List.of(), Map.of()));
        List<String> keys = new ArrayList<>();
        for (ParsedEvent key = reader.next(); key != null; key = reader.next()) {
            keys.add(
                    key.problem() != null
                            ? key.problem()
                            : IntStream.range(0, fields.size())
                                    .mapToObj(key::field)
                                    .map(Object::toString)
                                    .collect(joining("|")));
        }
        return keys;
    }

    @Test
    void rowsBetweenTwoStrayQuotesAreEachRefused() throws IOException {
        List<String> events =
                read("event_id,user,track,time,album\ne,u,t,@,\"Quiet\ne,u,t,@,x\ne,u,t,@,12\"\ne,u,t,@,x");
        assertThat(events).hasSize(4).endsWith(READ);
        assertThat(events.subList(0, 3)).allMatch(problem -> problem.contains("line 2 is closed only on line 4"));
        assertThat(readKeys("track,region\n\"Quiet,US\nb,US\n12\",US\nc,US"))
                .hasSize(4)
                .endsWith("c|US");
    }

    @Test
    void aCellMayHoldLinesOfProse() throws IOException {
        assertThat(read("event_id,user,track,time,note\ne,u,t,@,\"one\na, b, c, d, e, f\"\n"))
                .containsExactly(READ);
        assertThat(readKeys("track,region\n\"two\nlines\",US\n")).containsExactly("two\nlines|US");
    }

    @ParameterizedTest
    @ValueSource(strings = {"album\n%2$s\n%1$s\n%1$s", "album\r\n%2$s\r\n%1$s\r\n%1$s", "album,\n%2$s,\n%1$s,\n%1$s,"})
    void aRowWiderThanTheOthersIsRefusedThoughItsLastCellIsEmpty(String shape) throws IOException {
        List<String> events = read("event_id,user,time,track," + shape.formatted("e,u,@,t,", "e,u,@,Hello, Harbour,"));
        assertThat(events).hasSize(3).endsWith(READ, READ);
        assertThat(events.getFirst()).startsWith("line 2: ").contains("needs quotes");
    }

    @Test
    void rowsThatEndInASeparatorAreToldOfTheirOption() throws IOException {
        assertThat(read(HEADER + "e,u,t,@,\n".repeat(40)))
                .hasSize(40)
                .allMatch(problem -> problem.contains("--csv spare-separator"));
    }

    @Test
    void aFileWithoutLineEndsIsNotAnEmptyOne() throws IOException {
        assertThatThrownBy(() -> read("event_id,user,track,time,note" + "e,u,t,@,x".repeat(2)))
                .hasMessageContaining("no line ends");
        assertThatThrownBy(() -> read("event_id,user,track,time" + "e,u,t,@".repeat(2000)))
                .hasMessageContaining("no line ends");
        assertThat(read(HEADER.strip())).isEmpty();
    }

    /** A listener may choose a title, and must not move the columns of other listeners' rows with it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "e,,\"x,event_id,track,user,time,y\",@",
                "e,,x;event_id;track;user;time;y,@",
                "e,,\"x\nevent_id,track,user,time\ny\",@",
                "e,u,\"x\ne,u,t,@\ne,u,t,@\nevent_id,track,user,time\ny\",@",
                "event_id,user,track,@,x"
            })
    void aRowsValuesAreNoHeader(String row) throws IOException {
        assertThat(read(HEADER + row + "\n" + ROW)).endsWith(READ);
    }

    @Test
    void aCataloguesTitlesAreNoHeader() throws IOException {
        assertThat(readKeys("track,region\n\"My,region,track,mix\",US\nb,DE"))
                .containsExactly("My,region,track,mix|US", "b|DE");
    }

    @Test
    void aKeyFilesRecordThatSpellsColumnNamesIsARecord() throws IOException {
        assertThat(readKeys("track,region,kind,scope\na,US,Track,World\nb,DE,Track,Region\nc,FR,Track,World"))
                .containsExactly("a|US", "b|DE", "c|FR");
        assertThat(readKeys("track,region,kind,scope\na,US,Track,Region\nb,DE,Video,World"))
                .containsExactly("a|US", "b|DE");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3|a,US,One,Track,Region/b,DE,Hello, Goodbye,Track,Region/c,FR,Two,Track,Region
            2|b,DE,Hello, Goodbye,Track,Region/c,FR,Two,Track,Region
            3|a,US,One,Track,Region/b,Track,Region/c,FR,Two,Track,Region
            3|a,US,One,Video,World/b,DE,Hello, Goodbye,Track,Region
            3|a,US,One,Video,World/b,DE,Hello, Goodbye,Track,Region/c,FR,Two,Track,Region
            3|a,US,One,Video,World/b,DE,Hello, Goodbye,Track,Region/c,FR,Yes, No,Track,Region
            3|a,US,One,Video,World/b,Track,Region/c,FR,Two,Video,World
            """)
    void aRaggedRecordThatSpellsColumnNamesIsNoHeader(int line, String rows) {
        assertThatThrownBy(() -> readKeys("track,region,title,kind,scope\n" + rows.replace('/', '\n')))
                .hasMessageContainingAll("line " + line, "a record or another file's header");
    }

    @Test
    void aRowThatMayBeAKeyFilesRecordOrAnotherHeaderIsRefused() {
        assertThatThrownBy(() -> readKeys("track,region,kind,scope\na,US,Video,World\nb,DE,Track,Region\nc,FR,x,y"))
                .hasMessageContainingAll("line 3", "a record or another file's header");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "track,type,title,artist,album,label\na,Track,One,Ada,Tide,L\nupc,track,title,album,artist,label\n1,b,Two,Tide,Ada,L",
                "track,type,artist\na,Track,Ada\nupc,track,artist\n1,b,Ada"
            })
    void aJoinedCataloguesHeaderIsNoRecordForOneCellThatARecordHadToo(String file) throws IOException {
        List<String> details = List.of("title", "artist", "album", "label", "released");
        EventReader reader = EventReader.open(
                new ByteArrayInputStream(file.getBytes(UTF_8)),
                null,
                EventLayout.ofFields(
                        List.of("track", "title", "artist", "album", "label", "released"), details, Map.of()));
        assertThat(reader.next().field(0)).hasToString("a");

        assertThatThrownBy(reader::next).hasMessageContaining("a record or another file's header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"key_count,count,stddev\nx,200,55", "count\nx", "{\"key_count\":\"x\",\"count\":200}"})
    void aFieldIsFirstSoughtUnderTheNameThatAnswersGiveIt(String file) throws IOException {
        EventReader reader = EventReader.open(
                new ByteArrayInputStream(file.getBytes(UTF_8)),
                null,
                EventLayout.ofFields(List.of("count"), List.of(), Map.of(), field -> "key_" + field));
        assertThat(reader.next().field(0)).hasToString("x");
    }

    @Test
    void aKeyFilesLaterHeaderOfAnotherWidthReplacesTheFirst() throws IOException {
        assertThat(readKeys("track,region\na,US\nnote,region,track\nx,DE,b")).containsExactly("a|US", "b|DE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"track\na\ntrack\nb", "track,album\na,x\nalbum,track\ny,b", "track\na\nnote,track\nx,b"})
    void theLaterHeaderOfAFileOfOneFieldIsNoKey(String file) throws IOException {
        assertThat(readKeys(file, List.of("track"))).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "track,title\na,x\nName,Track\ny,b",
                "track,title\ntrk:1,x\ncol1,TRACK\ny,trk:2",
                "track,title\na,x\nTrack,Name\nb,y",
                "track,title\na,x\nName,Track\ny,b\nName,Track\nz,c",
                "track,title\na,x\nName,Track\ny,b\ntrack,title\nc,Track"
            })
    void aJoinedHeaderThatSpellsTheOnlyFieldInAnotherCaseIsNoKey(String file) {
        assertThatThrownBy(() -> readKeys(file, List.of("track")))
                .hasMessageContainingAll("line 3", "a record or another file's header");
    }

    @Test
    void norIsOneThatNamesOneOfTwoFields() {
        assertThatThrownBy(() -> readKeys("track,region\na,US\nCountry,Track\nDE,b"))
                .hasMessageContainingAll("line 3", "a record or another file's header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t1,Video\nt2,Track", "USRC17607839,Video\nGBAYE0601498,Track", "trk:a,Video\ntrk:b,Track"})
    void aRowWhoseKeyIsAnIdIsARecordThoughItAloneSpellsTheField(String rows) throws IOException {
        assertThat(readKeys("track,kind\n" + rows, List.of("track"))).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"track\na\ntrack;title\nb;x", "track\na\ntitle\ttrack\nx\tb"})
    void aHeaderWithAnotherSeparatorAfterAFileOfOneColumnIsRefused(String file) {
        assertThatThrownBy(() -> readKeys(file, List.of("track")))
                .hasMessageContainingAll("line 3", "a record or another file's header");
    }

    @Test
    void recordsOfOneFieldMayHoldItsName() throws IOException {
        assertThat(readKeys("track,kind\na,Video\nb,Track\nc,Track", List.of("track")))
                .containsExactly("a", "b", "c");
        assertThat(readKeys("track\na;b\nTrack|Live\nisrc|track|1\n\"track;1\"", List.of("track")))
                .containsExactly("a;b", "Track|Live", "isrc|track|1", "track;1");
    }

    @Test
    void aHeaderOfFewerOfTheSameColumnsIsOneWhateverRecordsSpell() throws IOException {
        assertThat(readKeys("track,region,type\na,US,Track\ntrack,region\nb,US"))
                .containsExactly("a|US", "b|US");
    }

    @Test
    void aLaterHeaderReplacesTheFirst() throws IOException {
        assertThat(read(HEADER + ROW + "\uFEFFtrack,user,event_id,time\nt,u,e,@\nTime;User;Track;Event ID;x\n@;u;t;e;"))
                .containsExactly(READ, READ, READ);
        assertThat(readKeys("track,region\na,US\nregion,track\nDE,b")).containsExactly("a|US", "b|DE");
        assertThatThrownBy(() -> read(HEADER + ROW + "event_id,song,user,time\n" + ROW))
                .hasMessageContainingAll("line 3", "no column \"track\"");
    }

    @Test
    @KnownBug(ids = "A3022", shownBy = "the row that may be cut")
    void aLastRowThatMayBeCutInsideAnIdIsNamed() throws IOException {
        assertThat(read("event_id,time,track,user\ne1,@,t,u100\ne2,@,t,u10").getLast())
                .as("the row that may be cut")
                .contains("line 3: ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '\'', textBlock = """
            1.23457E+17,u,t|"event_id" (1.23457E+17) looks rounded
            e,"1,23457E+17",t|"user" (1,23457E+17) looks rounded
            e,u,6.02557E+11|"track" (6.02557E+11) looks rounded
            e,42.0,t|a number with a fraction
            e,\\N,t|a database
            e,u,\\N|a database
            e,NULL,t|a null
            nan,u,t|a null
            e,#REF!,t|a null
            "e",<nil>,t|a null
            e,u,1.5E+7|looks rounded
            e,u,1.2345678901234568e17|may have lost digits
            """)
    void whatAnExportHasSpoiledIsNamed(String cells, String reason) throws IOException {
        assertThat(read(HEADER + cells + ",@")).singleElement().asString().contains("line 2: ", reason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"e,u,NA", "e,007,007", "1E5,1E5,1E5", "e,u,2.5", "e,1234.5670,None", "e,\"NULL\",t"})
    void textThatOnlyResemblesItIsRead(String cells) throws IOException {
        assertThat(read(HEADER + cells + ",@"))
                .containsExactly(cells.replace(',', '|').replace("\"", "") + "|" + TIME);
    }

    @Test
    void countsThatHushcountWroteNameTheSameKeys() throws IOException {
        assertThat(readKeys("track,region,count,stddev\n'+44,US,3,0\n''=x, US,3,0\n'Tis,US,3,0"))
                .containsExactly("+44|US", "'=x| US", "'Tis|US");
    }

    @Test
    void aTypedKeyIsRefusedWhereItIsProbablyMistyped() throws IOException {
        assertThat(readKeys("track,region\n'+44,US\n'Tis,US"))
                .satisfiesExactly(
                        guarded -> assertThat(guarded).contains("apostrophe"),
                        plain -> assertThat(plain).isEqualTo("'Tis|US"));
    }

    @Test
    void aCutFirstLineDoesNotMakeNdjsonPassForCsv() throws IOException {
        assertThat(read(GOOD.substring(14) + "\n" + GOOD)).hasSize(2).endsWith(READ);
    }

    @Test
    void aMissingNameIsShownBesideThoseThatWereFound() throws IOException {
        assertThat(read("eventId,user,track,time\n" + ROW)).containsExactly(READ);
        assertThatThrownBy(() -> read("id,user,track,time\n" + ROW))
                .hasMessageContainingAll("has \"id\", \"user\"", "--field", "--ids-from-content")
                .hasMessageNotContaining("title");
        assertThat(read(GOOD.replace("user", "who")).getFirst())
                .contains("\"user\" is missing; the record has \"event_id\", \"who\"", "--field");
        assertThat(read("{\"batch\": [" + GOOD + "]}").getFirst()).contains("inside \"batch\"");
    }

    @Test
    void otherShapesAndFormatsAreNamed() throws IOException {
        assertThat(read(GOOD + GOOD).getFirst()).contains("share one line");
        assertThat(read("\0\0\0\0\7" + GOOD).getFirst()).contains("schema registry");
        assertThatThrownBy(() -> read(GOOD.replace("{", "{\n  "))).hasMessageContaining("each on one line");
        assertThatThrownBy(() -> read(HEADER.strip() + ",x".repeat(1021) + "\n"))
                .hasMessageContaining("1,024 columns");
        assertThatThrownBy(() -> read("(\265/\375\4X".getBytes(ISO_8859_1))).hasMessageContaining("zstd");
        assertThatThrownBy(() -> read("```json\n[" + GOOD + "]\n```")).hasMessageContaining("above the JSON array");
        assertThatThrownBy(() -> read("PAR1\25\0")).hasMessageContaining("Parquet");
        assertThatThrownBy(() -> read(HEADER.getBytes(UTF_16LE))).hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> read(HEADER.getBytes(UTF_16BE))).hasMessageContaining("UTF-16");
    }
}
