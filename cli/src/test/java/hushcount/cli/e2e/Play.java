package hushcount.cli.e2e;

import hushcount.client.Event;
import hushcount.formats.Json;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A listener's event. */
public record Play(String id, String user, String track, String region, Instant time) {
    /** One play each by so many listeners, whom no other key's crowd includes. */
    public static List<Play> crowd(int listeners, String track, String region, Instant time) {
        return IntStream.range(0, listeners)
                .mapToObj(i -> new Play("e1", track + "/" + region + "/" + i, track, region, time))
                .toList();
    }

    public static String ndjson(List<Play> plays) {
        return plays.stream().map(play -> play.json() + "\n").collect(Collectors.joining());
    }

    Map<String, String> key() {
        return Map.of("track", track, "region", region);
    }

    Event event() {
        return new Event(id, user, time, key());
    }

    String json() {
        return Json.MAPPER.writeValueAsString(
                Map.of("event_id", id, "user", user, "track", track, "region", region, "time", time));
    }
}
