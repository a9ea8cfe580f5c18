import module java.base;

import hushcount.server.ingest.EventLayout;
import hushcount.server.ingest.EventReader;
import hushcount.server.ingest.ParsedEvent;
import java.lang.management.ManagementFactory;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Ways to read a request of 2,000 events, by the CPU time and the garbage of each event. */
class Parsing {
    static final int EVENTS = 2000;
    static final JsonMapper MAPPER = new JsonMapper();
    static final List<String> WANTED = List.of("event_id", "user", "track", "region");

    void main() throws Exception {
        String object = "{\"event_id\":\"%s\",\"user\":\"u%d\",\"track\":\"%022x\",\"region\":\"US\","
                + "\"type\":\"play\",\"time\":\"%s\"}";
        byte[] lines = text("", object, "\n", "\n");
        byte[] array = text("[", object, ",", "]");
        byte[] csv = text("event_id,user,track,region,type,time\n", "%s,u%d,%022x,US,play,%s", "\n", "\n");
        for (int round = 0; round < 3; round++) {
            measure("a tree for each line", () -> byLine(lines, Parsing::tree));
            measure("a pull parser for each line", () -> byLine(lines, Parsing::pull));
            measure("EventReader, NDJSON", () -> product(lines));
            measure("EventReader, array", () -> product(array));
            measure("EventReader, CSV", () -> product(csv));
        }
    }

    static byte[] text(String head, String shape, String between, String tail) {
        Random random = new Random(1);
        StringJoiner text = new StringJoiner(between, head, tail);
        for (int i = 0; i < EVENTS; i++) {
            UUID id = new UUID(random.nextLong(), random.nextLong());
            Instant time = Instant.ofEpochMilli(1_772_773_200_000L + i);
            text.add(shape.formatted(id, random.nextInt(40_000_000), random.nextLong(), time));
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    static long product(byte[] body) throws IOException {
        EventLayout layout = EventLayout.standard(List.of("track", "region"));
        EventReader reader = EventReader.open(new ByteArrayInputStream(body), null, layout);
        long sum = 0;
        for (ParsedEvent event = reader.next(); event != null; event = reader.next()) {
            sum += event.timeMillis() + event.user().length();
        }
        return sum;
    }

    interface LineReader {
        long read(byte[] bytes, int from, int length);
    }

    static long byLine(byte[] body, LineReader reader) {
        long sum = 0;
        for (int from = 0, at = 0; at < body.length; at++) {
            if (body[at] == '\n') {
                sum += reader.read(body, from, at - from);
                from = at + 1;
            }
        }
        return sum;
    }

    static long tree(byte[] bytes, int from, int length) {
        JsonNode event = MAPPER.readTree(bytes, from, length);
        long sum = Instant.parse(event.get("time").asString()).toEpochMilli();
        for (String name : WANTED) {
            sum += event.get(name).asString().getBytes(StandardCharsets.UTF_8).length;
        }
        return sum;
    }

    /** Only finds the values: no check of UTF-8, no copy and no time. */
    static long pull(byte[] bytes, int from, int length) {
        long sum = 0;
        try (JsonParser json = MAPPER.createParser(bytes, from, length)) {
            json.nextToken();
            while (json.nextName() != null) {
                json.nextToken();
                sum += json.getStringCharacters()[json.getStringOffset()];
            }
        }
        return sum;
    }

    static void measure(String name, Callable<Long> request) throws Exception {
        var thread = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long nanos = thread.getCurrentThreadCpuTime();
        long bytes = thread.getCurrentThreadAllocatedBytes();
        long sum = 0;
        for (int i = 0; i < 1000; i++) {
            sum += request.call();
        }
        IO.println("%-30s %5d ns %5d bytes  (%d)".formatted(
                name,
                (thread.getCurrentThreadCpuTime() - nanos) / 1000 / EVENTS,
                (thread.getCurrentThreadAllocatedBytes() - bytes) / 1000 / EVENTS,
                sum % 10));
    }
}
