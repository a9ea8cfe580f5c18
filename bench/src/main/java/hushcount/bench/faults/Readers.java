package hushcount.bench.faults;

import hushcount.bench.faults.History.Listing;
import hushcount.bench.faults.History.Moment;
import hushcount.bench.faults.History.Read;
import hushcount.bench.faults.History.Reply;
import hushcount.bench.faults.History.Row;
import hushcount.bench.faults.Nodes.Answer;
import hushcount.bench.faults.Question.Cell;
import hushcount.cli.api.Deadline;
import hushcount.server.config.Role;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Reads old, new and unpublished minutes in every way, through random nodes, and records the answers. */
final class Readers {
    private static final int NODES_TRIED = 3;
    private static final int READS_AT_ONCE = 4;
    private static final int LONGEST_SERIES = 90;

    /** A read of a published minute that failed on every node tried. */
    record Unmended(long fromNanos, long toNanos) {}

    private final Nodes nodes;
    private final Timekeeper time;
    private final String region;
    private final History history;
    private final Queue<Unmended> unmended = new ConcurrentLinkedQueue<>();

    Readers(Nodes nodes, Timekeeper time, String region, History history) {
        this.nodes = nodes;
        this.time = time;
        this.region = region;
        this.history = history;
    }

    void start(Chores chores) {
        chores.every(Duration.ofMillis(100), 60, this::readLatest);
        chores.every(Duration.ofMillis(150), 60, this::readPublished);
        chores.every(Duration.ofMillis(250), 30, this::readAhead);
    }

    List<Unmended> unmended() {
        return List.copyOf(unmended);
    }

    /** Reads every key of every minute once more, and each release whole. */
    void readEverything(int lastMinute, Duration patience) {
        IntStream.rangeClosed(time.firstMinute(), lastMinute)
                .boxed()
                .flatMap(minute -> Stream.of(Question.everyKey(region, minute), Question.download(region, minute)))
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE,
                        question -> Optional.of(question)
                                .filter(_ -> !Deadline.after(patience).await(() -> ask(nodes.any(), question)))))
                .flatMap(Optional::stream)
                .findFirst()
                .ifPresent(failed -> history.stalls.add(
                        failed.name() + " of " + History.startOf(failed.minute()) + " keeps failing"));
    }

    private void readLatest() {
        URI node = nodes.any();
        Moment sent = time.now();
        Answer answer = nodes.ask(node, Role.ANALYST, "/v1/releases/latest", null, Nodes.READ_PATIENCE);
        if (answer.status() == 200) {
            int minute = History.minuteOf(answer.json().required("minute").asString());
            history.reads.add(new Read(node.toString(), sent, time.now(), Reply.LATEST, minute));
            time.sawPublished(minute);
        } else if (answer.status() == 404) {
            history.reads.add(new Read(node.toString(), sent, time.now(), Reply.LATEST, History.NO_MINUTE));
        } else if (!answer.meansTryAgain()) {
            history.malformed.add(node + " answered for the latest minute with " + answer);
        }
    }

    private void readPublished() {
        Moment start = time.now();
        if (start.published() < time.firstMinute()) {
            return;
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int minute =
                random.nextBoolean() ? start.published() : random.nextInt(time.firstMinute(), start.published() + 1);
        int key = random.nextInt(Workload.KEYS);
        Question question = switch (random.nextInt(5)) {
            case 0 -> Question.everyKey(region, minute);
            case 1 -> Question.oneKey(region, minute, key);
            case 2 -> Question.series(region, Math.max(time.firstMinute(), minute - LONGEST_SERIES), minute, key);
            case 3 -> Question.top(region, minute, random.nextInt(1, 30));
            default -> Question.download(region, minute);
        };
        if (nodes.shuffled().stream().limit(NODES_TRIED).noneMatch(node -> ask(node, question))) {
            unmended.add(new Unmended(start.nanos(), System.nanoTime()));
        }
    }

    /** Races the publication of the next minute, which is when a partial release would show. */
    private void readAhead() {
        int next = Math.max(time.firstMinute(), time.now().published() + 1);
        boolean lookUp = ThreadLocalRandom.current().nextBoolean();
        ask(nodes.any(), lookUp ? Question.everyKey(region, next) : Question.download(region, next));
    }

    /** Tells whether the node gave a definite answer. */
    private boolean ask(URI node, Question question) {
        String via = question.name() + " from " + node;
        Moment sent = time.now();
        Answer answer = nodes.ask(node, Role.ANALYST, question.path(), question.body(), Nodes.READ_PATIENCE);
        if (answer.meansTryAgain()) {
            return false;
        }
        if (answer.status() == 404) {
            history.reads.add(new Read(via, sent, time.now(), Reply.NOT_FOUND, question.minute()));
        } else if (answer.status() == 200 && recordRows(question, answer.json(), via)) {
            history.reads.add(new Read(via, sent, time.now(), Reply.FOUND, question.minute()));
            time.sawPublished(question.minute());
        } else {
            history.malformed.add(via + " (" + question.path() + ") gave " + answer);
        }
        return true;
    }

    /** Tells whether these are the rows that were asked for. */
    private boolean recordRows(Question question, JsonNode json, String via) {
        List<Row> rows = (json.has("rows") ? json.required("rows").valueStream() : Stream.of(json))
                .map(row -> new Row(
                        row.has("minute")
                                ? History.minuteOf(row.required("minute").asString())
                                : question.minute(),
                        Workload.keyOf(row.required("track").asString()),
                        row.required("count").asLong(),
                        row.required("stddev").asDouble(),
                        question.isListing() || row.required("listed").asBoolean()))
                .toList();
        history.saw(rows, via);
        if (!question.isListing()) {
            return rows.stream()
                    .map(row -> new Cell(row.minute(), row.key()))
                    .toList()
                    .equals(question.cells());
        }
        if (rows.size() > question.limit() || rows.stream().anyMatch(row -> row.minute() != question.minute())) {
            return false;
        }
        List<Integer> keys = rows.stream().map(Row::key).toList();
        history.listings.putIfAbsent(new Listing(question.minute(), question.limit(), keys), via);
        return true;
    }
}
