package hushcount.bench.faults;

import hushcount.bench.faults.history.Answer;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Rollback;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Rules;
import hushcount.bench.faults.load.Backlog;
import hushcount.bench.faults.load.Chores;
import hushcount.bench.faults.load.Nodes;
import hushcount.bench.faults.load.Readers;
import hushcount.bench.faults.load.ReleaseFeed;
import hushcount.bench.faults.load.Senders;
import hushcount.bench.faults.load.Timekeeper;
import hushcount.bench.faults.load.Topics;
import hushcount.bench.faults.load.Watch;
import hushcount.bench.faults.load.Workload;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Clients at work on a running cluster, and the history that they write. */
final class Trial implements AutoCloseable {
    /** How long a rolled-back cluster gets to publish what it must not. */
    private static final Duration TEMPTATION = Duration.ofSeconds(10);

    private static final int STATUS_TRIES = 15;

    final History history = new History();
    final Nodes nodes;
    final Rules rules;
    final Keys keys;
    final Timekeeper time;
    final Backlog backlog;
    final Readers readers;
    final Watch watch;

    /** Of a clock that runs at the real pace. */
    final Duration clockAhead;

    /** The cluster's size, as its status last showed it while each minute was open. */
    private final NavigableMap<Integer, Size> sizes = new ConcurrentSkipListMap<>();

    record Size(long nodes, long nodesUp, int ledgerShards, int movingShards) {}

    private final @Nullable Topics topics;
    private final List<ReleaseFeed> feeds = new ArrayList<>();
    private final AtomicLong mostNodesNotUp = new AtomicLong();
    private final long startNanos = System.nanoTime();
    private final Duration patience;
    private final Senders senders;
    private final Chores chores = new Chores(failure -> history.malformed.add("a client failed: " + failure));

    Trial(Nodes nodes, FaultOptions options) throws IOException, InterruptedException {
        this.nodes = nodes;
        this.patience = options.patience;
        JsonNode status = obtain(nodes::status);
        Instant start = Instant.parse(status.required("clock").asString());
        String today = "/v1/privacy?day=" + start.atOffset(ZoneOffset.UTC).toLocalDate();
        Answer privacy =
                obtain(() -> Optional.of(nodes.ask(nodes.any(), Role.ANALYST, today, null, Nodes.READ_PATIENCE))
                        .filter(answer -> answer.status() == 200));
        this.rules = Rules.of(privacy.json());
        this.time = new Timekeeper(
                nodes,
                history,
                privacy.isFromTestCluster(),
                privacy.isFromTestCluster() ? start.toEpochMilli() : System.currentTimeMillis());
        this.keys = new Keys(rules.kinds(), "check" + Long.toString(System.currentTimeMillis(), 36));
        Workload workload = new Workload(rules, keys, options.seed);
        this.backlog = new Backlog(workload, options.rate, options.seed);
        this.readers = new Readers(nodes, time, rules, keys, history);
        feeds.add(readers.streamed);
        this.senders = new Senders(nodes, time, workload, backlog, history);
        this.watch = new Watch(nodes, time, history, status, keys.run());
        say("checking " + keys.run() + " under " + rules);
        if (options.kafka == null) {
            this.topics = null;
        } else {
            feeds.add(new ReleaseFeed(keys.whole(rules.kinds().size() - 1), Topics.PARTITIONS, keys, time, history));
            this.topics = new Topics(options.kafka, keys.run(), nodes, feeds.getLast());
            topics.start(chores);
            senders.start(chores, topics);
        }
        if (options.bulk.isEmpty()) {
            time.start(chores, options.testMinute);
            clockAhead = Duration.ZERO;
        } else {
            clockAhead = time.startAtRealPace(chores);
        }
        watch.start(chores);
        senders.start(chores, watch);
        readers.start(chores, !options.bulk.isEmpty());
        chores.every(Duration.ofSeconds(2), 1, () -> nodes.status().ifPresent(this::noteSize));
        chores.every(Duration.ofSeconds(1), 5, () -> readFirstPlan(today));
        chores.every(Duration.ofSeconds(1), 1, () -> readPlanOf(time.openMinute() / History.DAY_MINUTES));
        chores.every(
                Duration.ofSeconds(30),
                1,
                () -> say("%d batches so far; the last lag was %.1f s; %s"
                        .formatted(
                                history.exchanges.size(),
                                history.lagSeconds(time.now().published()),
                                sizeAt(time.openMinute()))));
    }

    private void readFirstPlan(String path) {
        URI node = nodes.any();
        Answer answer = nodes.ask(node, Role.ANALYST, path, null, Nodes.READ_PATIENCE);
        if (answer.status() == 200) {
            history.plans.putIfAbsent(answer.json(), node.toString());
        }
    }

    /** Tells whether a node gave it. */
    boolean readPlanOf(int day) {
        Answer answer = nodes.ask(
                nodes.any(), Role.ANALYST, "/v1/privacy?day=" + LocalDate.ofEpochDay(day), null, Nodes.READ_PATIENCE);
        if (answer.status() == 200) {
            answer.json()
                    .path("known_key_stddevs")
                    .doubleValueOpt()
                    .ifPresent(stddevs -> history.knownKeyThresholds.put(day, stddevs));
            history.kindsByDay.putIfAbsent(day, Rules.Kind.allOf(answer.json()));
        }
        return answer.status() == 200;
    }

    private void noteSize(JsonNode status) {
        List<JsonNode> members = status.required("nodes").valueStream().toList();
        Size size = new Size(
                members.size(),
                members.stream()
                        .filter(node -> node.required("state").asString().equals("up"))
                        .count(),
                members.stream()
                        .mapToInt(node -> node.required("ledgers_led").asInt())
                        .sum(),
                status.required("moving_shards").asInt());
        sizes.put(time.openMinute(), size);
        mostNodesNotUp.accumulateAndGet(size.nodes() - size.nodesUp(), Math::max);
    }

    Size sizeAt(int minute) {
        Map.Entry<Integer, Size> known = sizes.floorEntry(minute);
        return known == null ? new Size(0, 0, 0, 0) : known.getValue();
    }

    long mostNodesNotUp() {
        return mostNodesNotUp.get();
    }

    long nanosSinceStart() {
        return System.nanoTime() - startNanos;
    }

    int connectorStarts() {
        return topics == null ? 0 : topics.connectorStarts();
    }

    /** Prints a line of progress, with the time as nodes' logs have it and the cluster's own. */
    void say(String what) {
        int published = time.now().published();
        System.err.printf(
                "%s clock %s, published %s: %s%n",
                LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MILLIS),
                Instant.ofEpochMilli(time.millis()),
                published == History.NO_MINUTE ? "nothing" : History.startOf(published),
                what);
    }

    /** Waits for something that a cluster without faults must do, and records it if it does not. */
    boolean expect(String what, BooleanSupplier done) {
        if (Deadline.after(patience).await(done)) {
            return true;
        }
        Optional<JsonNode> status = Stream.generate(nodes::status)
                .limit(STATUS_TRIES)
                .flatMap(Optional::stream)
                .findFirst();
        history.stalls.add("waited %d s until %s; status: %s"
                .formatted(
                        patience.toSeconds(),
                        what,
                        status.map(JsonNode::toString).orElse("none")));
        return false;
    }

    boolean expectRelease(int minute) {
        return expect(
                History.startOf(minute) + " is published", () -> time.now().published() >= minute);
    }

    /** Gets every event a verdict, waits for their releases, and reads them all. Tells whether the cluster kept up. */
    boolean finish() {
        return finish(_ -> true);
    }

    /** The same, with look-ups and downloads only of the chosen minutes. The stream is still read whole. */
    boolean finish(IntPredicate chosen) {
        say("finishing");
        backlog.end();
        boolean answered = history.stalls.isEmpty() && expect("every event has a verdict", backlog::isEmpty);
        time.setHeld(true);
        int last = time.isTestClock()
                ? History.minuteOf(time.now().clockAtMost() + rules.earlinessMillis()) + 1
                : time.openMinute();
        if (answered) {
            endMinute(last);
            expectRelease(last);
            expect(
                    "the stream and any export have the last minute",
                    () -> feeds.stream().allMatch(feed -> feed.next() > last));
            if (topics != null && !topics.hasCommitted()) {
                history.stalls.add("the Kafka connector never committed an offset");
            }
        }
        readers.readEverything(
                time.now().published(), chosen, history.stalls.isEmpty() ? patience : Nodes.READ_PATIENCE);
        return history.stalls.isEmpty();
    }

    /** Feeds other events to a cluster whose disks have all gone back, and lets more minutes end. */
    void temptAfterRollback(int lastMinute) {
        Deadline feeding = Deadline.after(TEMPTATION.dividedBy(2));
        while (!feeding.passed()) {
            senders.sendUnrecorded(500);
            Deadline.sleep(Duration.ofMillis(250));
        }
        endMinute(lastMinute + 1);
        boolean explained = Deadline.after(patience)
                .await(() -> time.now().published() > lastMinute
                        || nodes.status()
                                .map(status -> status.path("withheld"))
                                .filter(withheld -> withheld.hasNonNull("reason") && withheld.hasNonNull("remedy"))
                                .isPresent());
        Deadline.sleep(TEMPTATION.dividedBy(2));
        history.rollback = new Rollback(lastMinute, explained);
    }

    private void endMinute(int minute) {
        long end = History.startOf(minute + 1).toEpochMilli();
        if (time.isTestClock()) {
            time.moveTo(end);
        } else {
            Deadline.sleep(Duration.ofMillis(Math.max(0, end - time.millis())));
        }
    }

    private <T> T obtain(Supplier<Optional<T>> attempt) {
        Deadline deadline = Deadline.after(patience);
        while (!deadline.passed()) {
            Optional<T> result = attempt.get();
            if (result.isPresent()) {
                return result.get();
            }
            Deadline.sleep(Duration.ofMillis(200));
        }
        throw new Failure("the cluster does not answer");
    }

    @Override
    public void close() {
        backlog.end();
        nodes.stopFollowing();
        chores.close();
        if (topics != null) {
            topics.close();
        }
        senders.close();
        watch.close();
        history.malformed.addAll(nodes.flawed);
    }
}
