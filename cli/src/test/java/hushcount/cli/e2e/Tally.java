package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.wire.Verdicts;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Sends events, and works out from the acknowledgements alone what the counts must be. */
public final class Tally {
    record Acknowledged(Play play, Instant minute) {}

    private final AtomicInteger undecided = new AtomicInteger();
    private final Map<List<String>, Acknowledged> byUserAndId = new ConcurrentHashMap<>();

    /** Sends over HTTP until each event has a verdict, and returns the statuses. */
    public List<String> post(Api ingest, List<Play> plays) {
        byte[] body = Play.ndjson(plays).getBytes(UTF_8);
        Api.Response answer = Eventually.obtain("a node that takes events", Cli.PATIENCE, () -> {
            Api.Response response = ingest.post("/v1/events", "application/x-ndjson", body);
            if (response.status() == 503) {
                undecided.incrementAndGet();
            }
            return Optional.of(response).filter(_ -> response.status() != 503 && response.status() != 429);
        });
        List<String> statuses = new ArrayList<>();
        answer.require().required("results").forEach(result -> {
            if (result.has("minute")) {
                add(
                        plays.get(statuses.size()),
                        Instant.parse(result.get("minute").asString()));
            }
            statuses.add(result.required("status").asString());
        });
        assertThat(statuses).hasSameSizeAs(plays).doesNotContain("retry");
        return statuses;
    }

    /** The posts so far that got 503 and were sent again. Any of their events may have counted the first time. */
    int undecided() {
        return undecided.get();
    }

    /** Sends through the Java client, and returns the statuses. */
    public List<String> send(HushcountClient client, List<Play> plays) throws Exception {
        Verdicts verdicts =
                client.send(plays.stream().map(Play::event).toList()).get(Cli.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        List<String> statuses = new ArrayList<>();
        for (int i = 0; i < plays.size(); i++) {
            if (verdicts.verdict(i).acknowledged()) {
                add(plays.get(i), verdicts.minuteStart(i));
            }
            statuses.add(verdicts.verdict(i).status());
        }
        assertThat(statuses).doesNotContain("retry");
        return statuses;
    }

    private void add(Play play, Instant minute) {
        assertThat(minute)
                .as("the minute of %s", play)
                .isAfterOrEqualTo(play.time().truncatedTo(ChronoUnit.MINUTES));
        Acknowledged first =
                byUserAndId.computeIfAbsent(List.of(play.user(), play.id()), _ -> new Acknowledged(play, minute));
        assertThat(minute).as("the minute of the resent %s", play).isEqualTo(first.minute());
    }

    List<Map<String, String>> keys() {
        return byUserAndId.values().stream()
                .map(event -> event.play().key())
                .distinct()
                .toList();
    }

    /** In any one day. */
    long mostOfOneListenerAndKey() {
        return Collections.max(byUserAndId.values().stream()
                .collect(Collectors.groupingBy(
                        event -> List.of(
                                event.play().user(),
                                event.play().key(),
                                event.minute().truncatedTo(ChronoUnit.DAYS)),
                        Collectors.counting()))
                .values());
    }

    /** How many events of one key were counted in each minute. */
    public Map<Instant, Long> perMinute(Map<String, String> key) {
        return byUserAndId.values().stream()
                .filter(event -> event.play().key().equals(key))
                .collect(Collectors.groupingBy(Acknowledged::minute, Collectors.counting()));
    }

    /** The running counts of a minute's day, without the keys that have none. */
    public Map<Map<String, String>, Long> countsAt(Instant minute) {
        Instant midnight = minute.truncatedTo(ChronoUnit.DAYS);
        return byUserAndId.values().stream()
                .filter(event ->
                        !event.minute().isBefore(midnight) && !event.minute().isAfter(minute))
                .collect(Collectors.groupingBy(event -> event.play().key(), Collectors.counting()));
    }
}
