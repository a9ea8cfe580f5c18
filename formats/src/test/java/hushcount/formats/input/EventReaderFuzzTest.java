package hushcount.formats.input;

import static hushcount.formats.input.EventReaderTest.GOOD;
import static hushcount.formats.input.EventReaderTest.HEADER;
import static hushcount.formats.input.EventReaderTest.LAYOUT;
import static hushcount.formats.input.EventReaderTest.READ;
import static hushcount.formats.input.EventReaderTest.ROW;
import static hushcount.formats.input.EventReaderTest.json;
import static hushcount.formats.input.EventReaderTest.read;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.input.EventReader.Format;
import hushcount.wire.EventRules;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Damages records at random. Strings here hold one byte a character. */
class EventReaderFuzzTest {
    private static final int SEEDS = Integer.getInteger("fuzz.seeds", 5000);
    private static final String SPICE = "\"\\{}[],:;\t -+.eE019utfn\0\u00c3\u00a9\u00ed\u00a0\u00f0\u00ff";
    private static final String RICH =
            json("\"a\\u00e9\\n\u00c3\u00a9\",\"x\":[1.5e3,-0,true,null,{\"\u00c3\u00a9\\t\":\"\\\"\"}]");

    private static String damage(String record, Random random) {
        StringBuilder text = new StringBuilder(record);
        for (int edits = 1 + random.nextInt(3); edits > 0 && text.length() > 1; edits--) {
            int at = 1 + random.nextInt(text.length() - 1);
            char spice = SPICE.charAt(random.nextInt(SPICE.length()));
            switch (random.nextInt(7)) {
                case 0 -> text.setLength(at);
                case 1, 2 -> text.deleteCharAt(at);
                case 3, 4 -> text.insert(at + 1, spice);
                default -> text.setCharAt(at, spice);
            }
        }
        return text.toString();
    }

    private static InputStream inDribbles(String text, Random random) {
        return new ByteArrayInputStream(text.getBytes(ISO_8859_1)) {
            @Override
            public synchronized int read(byte[] into, int from, int most) {
                return super.read(into, from, Math.min(most, 1 + random.nextInt(40)));
            }
        };
    }

    @Test
    void aDamagedLineIsRefusedOrReadAsAnotherParserReadsIt() throws IOException {
        JsonMapper mapper = new JsonMapper();
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            String line = damage(RICH, random);
            List<String> events = read(inDribbles(GOOD + "\n" + line + "\n" + GOOD, random), Format.NDJSON, LAYOUT);
            assertThat(events).as("seed %d", seed).hasSize(3).startsWith(READ).endsWith(READ);
            if (!events.get(1).startsWith("line 2: ")) {
                JsonNode tree = mapper.readTree(new String(line.getBytes(ISO_8859_1), UTF_8));
                Instant time = Instant.ofEpochMilli(EventRules.nearestTime(
                        Rfc3339.parseMillis(tree.get("time").asString())));
                String expected = String.join(
                        "|",
                        tree.get("event_id").asString(),
                        tree.get("user").asString(),
                        tree.get("track").asString(),
                        time.toString());
                assertThat(events.get(1)).as("seed %d", seed).isEqualTo(expected);
            }
        }
    }

    @Test
    void aDamagedFlatLineReadsTheSameWhenJacksonHasToReadIt() {
        assertSameWhenJacksonReads(LAYOUT, json("\"a\u00c3\u00a9 long enough\", \"x\" : 105,\"y\":0"));
    }

    @Test
    void aDamagedNestedLineReadsTheSameWhenJacksonHasToReadIt() {
        var layout = new EventLayout(
                List.of("track"),
                Map.of("user", List.of("who.id", "id"), "track", List.of("what.1.id")),
                List.of(Condition.oneOf("live", List.of("true"))),
                TimeFormat.RFC_3339,
                true);
        assertSameWhenJacksonReads(layout, """
                {"event_id":71,"who":{"id":null,"seen":[ ],"at":-0.25},"id":"u1","live":true,"what":[{},\
                {"id":"t1","x":[false, null,10]}], "time":"2026-03-06T05:00:07Z","note":"a text that takes some of the blows"}""");
    }

    private static void assertSameWhenJacksonReads(EventLayout layout, String plain) {
        JsonEventParser parser = new JsonEventParser(layout);
        byte[] whole = plain.getBytes(ISO_8859_1);
        assertThat(new PlainObjects(layout).read(whole, 0, whole.length, new ParsedEvent(layout)))
                .isTrue();
        int events = 0;
        for (int seed = 0; seed < 4 * SEEDS; seed++) {
            String line = damage(plain, new Random(seed));
            String read = outcome(parser.parse(line.getBytes(ISO_8859_1)));
            String withEscape = "{\"z\\n\":0," + line.substring(1);
            assertThat(outcome(parser.parse(withEscape.getBytes(ISO_8859_1))))
                    .as("seed %d", seed)
                    .isEqualTo(read);
            events += read.isEmpty() ? 0 : 1;
        }
        assertThat(events).isGreaterThan(SEEDS / 10);
    }

    private static String outcome(ParsedEvent event) {
        if (event.isSkipped()) {
            return "skipped";
        }
        return event.problem() != null
                ? ""
                : event.eventId() + "|" + event.user() + "|" + event.field(0) + "|" + event.timeMillis();
    }

    @Test
    void aDamagedRowSpoilsNoOther() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            String row = damage("ev,\"u\"\"1\",\"t,1\",2026-03-06T05:00:07.120+01:00", random);
            List<String> events = read(inDribbles(HEADER + ROW + row + "\n" + ROW + ROW, random), Format.CSV, LAYOUT);
            assertThat(events).as("seed %d", seed).hasSize(4).startsWith(READ).endsWith(READ, READ);
        }
    }

    @Test
    void damagedFilesReadTheSameHoweverTheyArrive() throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            String file = damage(random.nextBoolean() ? "[" + RICH + ",\n" + GOOD + "]" : HEADER + ROW + ROW, random);
            assertThat(outcome(inDribbles(file, random)))
                    .as("seed %d", seed)
                    .isEqualTo(outcome(new ByteArrayInputStream(file.getBytes(ISO_8859_1))));
        }
    }

    private static List<String> outcome(InputStream in) throws IOException {
        try {
            return read(in, null, LAYOUT);
        } catch (BadInputException e) {
            return List.of(e.getMessage());
        }
    }
}
