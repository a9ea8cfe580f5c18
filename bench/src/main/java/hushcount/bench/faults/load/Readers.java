package hushcount.bench.faults.load;

import static hushcount.bench.faults.history.History.DAY_MINUTES;

import hushcount.bench.faults.history.Answer;
import hushcount.bench.faults.history.Format;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Change;
import hushcount.bench.faults.history.History.Listing;
import hushcount.bench.faults.history.History.Moment;
import hushcount.bench.faults.history.History.Order;
import hushcount.bench.faults.history.History.Read;
import hushcount.bench.faults.history.History.Reply;
import hushcount.bench.faults.history.History.Row;
import hushcount.bench.faults.history.History.Selection;
import hushcount.bench.faults.history.History.Sum;
import hushcount.bench.faults.history.Keys;
import hushcount.bench.faults.history.Keys.Scope;
import hushcount.bench.faults.history.Question;
import hushcount.bench.faults.history.Question.Cell;
import hushcount.bench.faults.history.Question.Cells;
import hushcount.bench.faults.history.Rules;
import hushcount.cli.api.Deadline;
import hushcount.server.identity.Role;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads old, new and unpublished minutes in every way, through random nodes, and records the answers. */
public final class Readers {
    private static final int NODES_TRIED = 3;
    private static final int READS_AT_ONCE = 4;
    private static final int LONGEST_SERIES = 90;
    private static final int CHANGES_SAMPLED = 7;
    private static final int LONGEST_TOP = 30;
    private static final int LONGEST_STREAM_MILLIS = 30_000;

    public final ReleaseFeed streamed;

    private final Nodes nodes;
    private final Timekeeper time;
    private final Keys keys;
    private final int kinds;
    private final History history;
    private final Map<String, Integer> answered = new ConcurrentHashMap<>();

    public Readers(Nodes nodes, Timekeeper time, Rules rules, Keys keys, History history) {
        this.nodes = nodes;
        this.time = time;
        this.keys = keys;
        this.kinds = rules.kinds().size();
        this.history = history;
        this.streamed = new ReleaseFeed(keys.whole(0), 1, keys, time, history);
    }

    /** A top or a download scans every key, of which a bulk load makes millions, so it then asks sparingly. */
    public void start(Chores chores, boolean sparingly) {
        chores.every(Duration.ofMillis(100), 60, this::readLatest);
        chores.every(Duration.ofMillis(sparingly ? 1150 : 115), 80, this::readPublished);
        chores.every(Duration.ofMillis(250), 30, this::readAhead);
        chores.every(Duration.ofMillis(250), 1, () -> followStream(streamed, History.NO_MINUTE));
    }

    /** How many questions of each sort got their rows. */
    public Map<String, Integer> answered() {
        return new TreeMap<>(answered);
    }

    /** Reads every key of every chosen minute once more, and each release whole, and streams them all from the first. */
    public void readEverything(int lastMinute, IntPredicate chosen, Duration patience) {
        IntStream.rangeClosed(time.firstMinute(), lastMinute)
                .filter(chosen)
                .boxed()
                .flatMap(minute -> IntStream.range(0, kinds)
                        .boxed()
                        .flatMap(kind -> Stream.of(
                                Question.everyKey(keys, kind, minute),
                                Question.download(keys.whole(kind), minute, anyFormat()))))
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE,
                        question -> Optional.of(question)
                                .filter(_ -> !Deadline.after(patience).await(() -> ask(nodes.any(), question)))))
                .flatMap(Optional::stream)
                .findFirst()
                .ifPresent(failed -> history.stalls.add(
                        failed.name() + " of " + History.startOf(failed.minute()) + " keeps failing"));
        ReleaseFeed again = new ReleaseFeed(keys.scopes().getLast(), 1, keys, time, history);
        boolean streamedAll = Deadline.after(patience).await(() -> {
            if (again.next() <= lastMinute) {
                followStream(again, lastMinute);
            }
            return again.next() > lastMinute;
        });
        if (!streamedAll) {
            history.stalls.add("the stream keeps failing at " + History.startOf(again.next()));
        }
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
        Question question = anyQuestion(
                random.nextBoolean() ? start.published() : random.nextInt(time.firstMinute(), start.published() + 1));
        if (nodes.shuffled().stream().limit(NODES_TRIED).noneMatch(node -> ask(node, question))) {
            history.unmendedReads.add(new History.Span(start.nanos(), System.nanoTime()));
        }
    }

    private Question anyQuestion(int minute) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int key = random.nextInt(keys.count());
        int n = random.nextInt(1, LONGEST_TOP);
        int seriesStart = Math.max(time.firstMinute(), minute - LONGEST_SERIES);
        int dayStart = Math.max(time.firstMinute(), minute - minute % DAY_MINUTES);
        return switch (random.nextInt(minute > dayStart ? 9 : minute > seriesStart ? 8 : 7)) {
            case 0 -> Question.everyKey(keys, keys.kindOf(key), minute);
            case 1 -> Question.oneKey(keys, key, minute);
            case 2 -> Question.series(keys, key, seriesStart, minute, anyFormat());
            case 3 -> Question.top(anyScope(), minute, n);
            case 4, 5 -> Question.download(anyScope(), minute, anyFormat());
            case 6 -> Question.periods(keys, key, seriesStart, minute, random.nextInt(2, 7));
            case 7 -> Question.changes(keys, keys.kindOf(key), random.nextInt(seriesStart, minute), minute);
            default -> Question.risers(anyScope(), random.nextInt(dayStart, minute), minute, n);
        };
    }

    private Scope anyScope() {
        return keys.scopes()
                .get(ThreadLocalRandom.current().nextInt(keys.scopes().size()));
    }

    private static Format anyFormat() {
        return anyOf(List.of(Format.values()));
    }

    private static <T> T anyOf(List<T> all) {
        return all.get(ThreadLocalRandom.current().nextInt(all.size()));
    }

    /** Races the publication of the next minute, which is when a partial release would show. */
    private void readAhead() {
        int next = Math.max(time.firstMinute(), time.now().published() + 1);
        Scope scope = anyScope();
        ask(
                nodes.any(),
                ThreadLocalRandom.current().nextBoolean()
                        ? Question.everyKey(keys, scope.kind(), next)
                        : Question.download(scope, next, anyFormat()));
    }

    /** Follows the stream on one node for a while, or until it breaks or gives the last minute, if there is one. */
    private void followStream(ReleaseFeed feed, int lastMinute) {
        URI node = nodes.any();
        String via = "the stream from " + node;
        boolean endless = lastMinute == History.NO_MINUTE;
        String path = "/v1/releases/stream?rows=true&%s&from=%s%s"
                .formatted(
                        feed.scope().query(),
                        History.startOf(feed.next()),
                        endless ? "" : "&to=" + History.startOf(lastMinute));
        Duration stay = Duration.ofMillis(ThreadLocalRandom.current().nextInt(LONGEST_STREAM_MILLIS));
        feed.dropUnmarkedRows();
        Answer end = nodes.follow(
                node, path, stay, line -> feed.accept(0, JsonMapper.shared().readTree(line), via));
        if (end.status() == 200 && (endless || feed.next() <= lastMinute)) {
            history.brokenFeeds.add(via + " ended as if whole, before " + History.startOf(feed.next()));
        } else if (end.status() != 200 && !end.meansTryAgain()) {
            history.malformed.add(via + " (" + path + ") gave " + end);
        }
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
        } else if (answer.status() == 200 && recordRows(question, answer, via)) {
            history.reads.add(new Read(via, sent, time.now(), Reply.FOUND, question.minute()));
            time.sawPublished(question.minute());
            answered.merge(question.name(), 1, Integer::sum);
        } else {
            history.malformed.add(via + " (" + question.path() + ") gave " + answer);
        }
        return true;
    }

    /** Tells whether these are the rows that were asked for. */
    private boolean recordRows(Question question, Answer whole, String via) {
        List<JsonNode> answer = question.format().rows(whole);
        List<Row> rows = answer.stream()
                .map(row -> Row.of(
                        row.has("minute")
                                ? History.minuteOf(row.required("minute").asString())
                                : question.minute(),
                        keys.of(question.kind(), row),
                        row,
                        question.wanted() instanceof Selection
                                || row.required("listed").asBoolean()))
                .toList();
        history.saw(rows, via);
        return switch (question.wanted()) {
            case Cells cells -> {
                if (cells.since() != null) {
                    recordChanges(rows, answer, cells.since(), via);
                }
                if (question.body() != null) {
                    long ofRows = rows.stream()
                            .mapToLong(Row::count)
                            .filter(count -> count != Row.NONE)
                            .sum();
                    long given = whole.json().required("sum").required("count").asLong(0);
                    history.sums.putIfAbsent(new Sum(question.minute(), question.kind(), given, ofRows), via);
                }
                yield rows.stream()
                        .map(row -> new Cell(row.minute(), row.key()))
                        .toList()
                        .equals(cells.inOrder());
            }
            case Selection selection -> {
                if (selection.order() == Order.BY_CHANGE) {
                    recordChanges(rows, answer, _ -> selection.since(), via);
                }
                history.listings.putIfAbsent(
                        new Listing(selection, rows.stream().map(Row::key).toList()), via);
                yield rows.size() <= selection.limit()
                        && rows.stream().allMatch(row -> row.minute() == question.minute());
            }
        };
    }

    private void recordChanges(List<Row> rows, List<JsonNode> answer, IntUnaryOperator since, String via) {
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            // Every look-up has other changes, so keeping them all would fill the heap.
            if (row.count() != Row.NONE && (rows.size() <= LONGEST_SERIES || i % CHANGES_SAMPLED == 0)) {
                long change = answer.get(i).required("change").asLong();
                history.changes.putIfAbsent(new Change(row, since.applyAsInt(row.minute()), change), via);
            }
        }
    }
}
