package hushcount.bench.interfaces;

import hushcount.formats.input.EventReader.Format;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.IntStream;

/** Events that are all counted, in which each run of a few listeners plays one key, so that every key is listed. */
final class Plays {
    /** The listing threshold without noise, at one play a key for each listener. */
    static final int PER_KEY = 3;

    private static final List<String> REGIONS = List.of("US", "BR", "DE", "IN", "SE");
    private static final int PER_LISTENER = 30;

    private Plays() {}

    static Map<String, String> key(int number) {
        return Map.of("track", track(number / REGIONS.size()), "region", REGIONS.get(number % REGIONS.size()));
    }

    static String track(int number) {
        return "%016x%06x".formatted(number * 0x9E3779B97F4A7C15L, number);
    }

    static List<Map<String, String>> keys(int count) {
        return IntStream.range(0, count).mapToObj(Plays::key).toList();
    }

    static byte[] text(Format format, int first, int count, Instant time) {
        StringJoiner text = switch (format) {
            case NDJSON -> new StringJoiner("\n", "", "\n");
            case JSON -> new StringJoiner(",", "[", "]");
            case CSV -> new StringJoiner("\n", "event_id,user,track,region,type,time\n", "\n");
        };
        String shape = format == Format.CSV
                ? "%s,%s,%s,%s,play,%s"
                : "{\"event_id\":\"%s\",\"user\":\"%s\",\"track\":\"%s\",\"region\":\"%s\",\"type\":\"play\",\"time\":\"%s\"}";
        for (int event = first; event < first + count; event++) {
            Map<String, String> key = key(event / PER_KEY);
            String user = "listener-" + event / (PER_KEY * PER_LISTENER) + "-" + event % PER_KEY;
            text.add(shape.formatted(
                    new UUID(event * 0x9E3779B97F4A7C15L, event), user, key.get("track"), key.get("region"), time));
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }
}
