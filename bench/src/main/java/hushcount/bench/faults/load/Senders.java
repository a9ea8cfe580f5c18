package hushcount.bench.faults.load;

import hushcount.bench.faults.history.Answer;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Moment;
import hushcount.bench.faults.history.History.Play;
import hushcount.bench.faults.history.History.Result;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.load.Watch.Watched;
import hushcount.client.Event;
import hushcount.client.HushcountClient;
import hushcount.server.identity.Role;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends the backlog over HTTP, through random nodes, through the Java client and through Kafka, and records every attempt. */
public final class Senders implements AutoCloseable {
    public static final Duration PATIENCE = Duration.ofSeconds(12);

    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final int MOST_AT_ONCE = 150;
    private static final double HANG_UP_SHARE = 0.08;

    /** In a large cluster, the watched nodes would otherwise get too few requests to be judged. */
    private static final double WATCHED_SHARE = 0.25;

    private final Nodes nodes;
    private final Timekeeper time;
    private final Workload workload;
    private final Backlog backlog;
    private final History history;
    private final HushcountClient client;

    public Senders(Nodes nodes, Timekeeper time, Workload workload, Backlog backlog, History history)
            throws IOException, InterruptedException {
        this.nodes = nodes;
        this.time = time;
        this.workload = workload;
        this.backlog = backlog;
        this.history = history;
        this.client = nodes.client().deadline(PATIENCE).connect();
    }

    public void start(Chores chores, Watch watch) {
        chores.every(PERIOD, MOST_AT_ONCE, () -> send(History.JAVA_CLIENT, this::sendByClient));
        // Another period, so that the two take turns unevenly and each gets a share of the new events.
        chores.every(PERIOD.minusMillis(13), MOST_AT_ONCE, () -> {
            boolean anyWillDo = ThreadLocalRandom.current().nextDouble() >= WATCHED_SHARE;
            URI node = nodes.shuffled().stream()
                    .filter(each -> anyWillDo || watch.at(each).isPresent())
                    .findFirst()
                    .orElseGet(nodes::any);
            Optional<Watched> watched = watch.at(node);
            String token = watched.map(Watched::token).orElse(nodes.token(Role.INGEST));
            send(watched.map(Watched::source).orElse(node.toString()), plays -> sendByHttp(node, token, plays));
        });
    }

    public void start(Chores chores, Topics topics) {
        chores.every(
                PERIOD.multipliedBy(2),
                MOST_AT_ONCE / 4,
                () -> send(
                        "Kafka",
                        plays -> topics.send(plays.stream().map(this::json).toList())));
    }

    /** Sends events that the history knows nothing of. */
    public void sendUnrecorded(int events) {
        List<Play> plays = IntStream.range(0, events)
                .mapToObj(_ -> workload.next(time.millis(), false))
                .toList();
        nodes.ask(nodes.any(), Role.INGEST, "/v1/events", json(plays), Duration.ofSeconds(1));
    }

    private void send(String via, Function<List<Play>, List<Result>> transport) {
        List<Play> plays = backlog.take(time.millis());
        if (plays.isEmpty()) {
            return;
        }
        Moment sent = time.now();
        List<Result> results = unknown(plays);
        try {
            results = transport.apply(plays);
        } finally {
            Exchange exchange = new Exchange(via, sent, time.now(), plays, results);
            history.exchanges.add(exchange);
            backlog.settle(exchange);
        }
    }

    private List<Result> sendByClient(List<Play> plays) {
        try {
            Verdicts verdicts =
                    client.send(plays.stream().map(workload::event).toList()).join();
            return IntStream.range(0, plays.size())
                    .mapToObj(i -> new Result(Status.named(verdicts.verdict(i).status()), verdicts.minute(i)))
                    .toList();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return unknown(plays);
        }
    }

    private List<Result> sendByHttp(URI node, String token, List<Play> plays) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        Duration patience = random.nextDouble() < HANG_UP_SHARE ? Duration.ofMillis(random.nextInt(1, 20)) : PATIENCE;
        Answer answer = nodes.ask(node, token, "/v1/events", json(plays), patience);
        JsonNode listed = answer.json().path("results");
        if (answer.meansTryAgain() && listed.isMissingNode()) {
            return unknown(plays);
        }
        List<Result> results = listed.valueStream()
                .map(result -> new Result(
                        Status.named(result.required("status").asString()),
                        result.has("minute")
                                ? History.minuteOf(result.required("minute").asString())
                                : History.NO_MINUTE))
                .toList();
        if (results.size() != plays.size() || !fits(answer, results)) {
            history.malformed.add(node + " answered " + plays.size() + " events with " + answer);
            return unknown(plays);
        }
        return results;
    }

    private static boolean fits(Answer answer, List<Result> results) {
        if (results.stream().anyMatch(result -> result.status() == Status.RETRY)) {
            return answer.meansTryAgain();
        }
        return answer.status()
                == (results.stream().allMatch(result -> result.status().acknowledges()) ? 200 : 207);
    }

    private String json(List<Play> plays) {
        return plays.stream().map(this::json).collect(Collectors.joining(",", "[", "]"));
    }

    private String json(Play play) {
        Event event = workload.event(play);
        Map<String, String> all = new HashMap<>(event.fields());
        all.putAll(Map.of(
                "event_id",
                event.eventId(),
                "user",
                event.user(),
                "time",
                event.time().toString()));
        return JsonMapper.shared().writeValueAsString(all);
    }

    private static List<Result> unknown(List<Play> plays) {
        return Collections.nCopies(plays.size(), Result.UNKNOWN);
    }

    @Override
    public void close() {
        client.abort();
    }
}
