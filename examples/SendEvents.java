// Sends a few events with the Java client and prints their verdicts.
//
//   HUSHCOUNT_TOKEN=INGEST_TOKEN java -cp client/target/hushcount-client.jar examples/SendEvents.java URL [CA_FILE]
//
// In the release archive, the jar is lib/hushcount-client.jar.

import hushcount.client.Event;
import hushcount.client.HushcountClient;
import hushcount.wire.Verdicts;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;

public class SendEvents {
    public static void main(String[] args) throws Exception {
        Instant now = Instant.now();
        Map<String, String> song = Map.of("track", "trk:77", "region", "US");
        Event play = new Event(UUID.randomUUID().toString(), "u42", now, song);
        List<Event> events = List.of(
                play,
                play,
                new Event(UUID.randomUUID().toString(), "u42", now.minus(Duration.ofDays(2)), song),
                new Event(UUID.randomUUID().toString(), "u43", now, Map.of("track", "trk:77")));

        try (HushcountClient client = HushcountClient.builder()
                .url(args[0])
                .token(System.getenv().getOrDefault("HUSHCOUNT_TOKEN", ""))
                .trust(args.length > 1 ? Path.of(args[1]) : null)
                .connect()) {
            Verdicts verdicts = client.send(events).join();
            for (int i = 0; i < verdicts.size(); i++) {
                Object detail = verdicts.verdict(i).acknowledged() ? verdicts.minuteStart(i) : verdicts.reason(i);
                System.out.println(verdicts.verdict(i).status() + ": " + detail);
            }
        }
    }
}
