package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.privacy.KeyCodec;
import hushcount.server.admin.Refusal;
import hushcount.server.read.PrivacyReport;
import hushcount.server.read.release.Release;
import hushcount.server.read.row.Table;
import hushcount.server.view.Placement;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads through any node, asks old questions again, and keeps the values for the {@link CountJudge}. */
final class Analyst {
    record Value(int minute, int keyIndex, List<String> key, long count) {}

    record Download(int minute, int keyIndex, Set<List<String>> keys) {}

    private record Answer(List<String> fields, long readableMinutes, List<Map<String, @Nullable Object>> rows) {}

    /** A row's mark of a delay is an annotation as of a release. It must be the same whenever it names the same release. */
    private record Mark(Question question, long readableMinutes, int row, Object asOf) {}

    private record Read(Answer answer, Schedule schedule) {}

    private record Cell(int minute, List<String> key, String column) {}

    private static final int COPIES = 3;

    final Set<Value> values = new LinkedHashSet<>();
    final Set<Download> downloads = new LinkedHashSet<>();

    private final World world;
    private final Cluster cluster;
    private final Publications publications;

    private final Map<Mark, Object> marks = new HashMap<>();
    private final IncompleteMarks incomplete = new IncompleteMarks();

    /** The first answer for each number of readable minutes. */
    private final Map<Question, Map<Long, Answer>> answers = new LinkedHashMap<>();

    private final Map<Cell, Object> cells = new HashMap<>();

    Analyst(World world, Cluster cluster, Publications publications) {
        this.world = world;
        this.cluster = cluster;
        this.publications = publications;
    }

    /** Does not wait for one answer before it asks the next question, since a node may be paused. */
    void run(BooleanSupplier goesOn) throws InterruptedException {
        while (goesOn.getAsBoolean()) {
            var _ = world.fork(this::readOnce);
            world.sleep(Duration.ofMillis(world.random.nextInt(world.scenario.testClock() ? 1000 : 3000)));
        }
    }

    /** In a cluster that is whole again, every release must be readable, and as it was. */
    void readAllAgain() throws InterruptedException {
        View view = cluster.freshView();
        List<Question> questions = new ArrayList<>(answers.keySet());
        for (int minute : publications.minutes()) {
            questions.add(question(Question.Kind.DOWNLOAD, minute));
            questions.add(question(Question.Kind.CATALOGUE, minute));
        }
        for (Question question : questions) {
            if (view.standing(question.minute()) instanceof View.Published) {
                cluster.insist(question.toString(), () -> ask(question));
            } else {
                world.check(
                        view.standing(question.minute()) == View.Unreadable.PAST_RETENTION
                                || view.progress().lostThroughMinute() >= question.minute(),
                        Promise.P1_ONE_VALUE,
                        () -> Minutes.format(question.minute()) + " was published, and is now "
                                + view.standing(question.minute()));
            }
        }
    }

    /** In a cluster that is whole again, each of a shard's three copies must answer for every readable minute. */
    void readEveryCopy() throws InterruptedException {
        View view = cluster.freshView();
        if (!view.topology().counters().stream()
                .allMatch(shard -> shard.members().size() == COPIES)) {
            throw new Stuck("a counter shard does not have three copies: "
                    + view.topology().counters());
        }
        List<byte[]> keys = IntStream.range(0, Workload.TRACKS)
                .mapToObj(number -> KeyCodec.encode(0, List.of(Workload.track(number), Workload.REGIONS.getFirst())))
                .toList();
        for (int minute : publications.minutes()) {
            if (view.standing(minute) instanceof View.Published) {
                for (int copy = 0; copy < COPIES; copy++) {
                    readCopy(copy, minute, keys);
                }
            }
        }
    }

    private void readCopy(int copy, int minute, List<byte[]> keys) throws InterruptedException {
        cluster.insist(
                "copy " + copy + " of " + Minutes.format(minute),
                () -> cluster.any().ask(api -> {
                    Release release = api.releases().at(minute);
                    return api.services()
                            .counter
                            .reader()
                            .lookUp(withOnlyCopy(release.view().topology(), copy), release.day(), keys, new int[] {
                                minute
                            })
                            .get();
                }));
    }

    private static Topology withOnlyCopy(Topology whole, int copy) {
        List<Placement> counters = whole.counters().stream()
                .map(shard -> Placement.on(List.of(shard.members().get(copy))))
                .toList();
        return new Topology(whole.version(), whole.roster(), whole.origin(), whole.ledgers(), counters, whole.tokens());
    }

    private void readOnce() {
        try {
            readLatest();
            if (!answers.isEmpty() && world.random.nextInt(4) == 0) {
                ask(world.pick(List.copyOf(answers.keySet())));
            } else if (publications.nextMinute() > 0) {
                int minute =
                        world.random.nextBoolean() ? publications.nextMinute() - 1 : world.pick(publications.minutes());
                ask(question(world.pick(List.of(Question.Kind.values())), minute));
            }
        } catch (Refusal refusal) {
            // While there are faults, no answer is a fair one.
        }
    }

    private void readLatest() {
        int known = publications.nextMinute() - 1;
        int latest = cluster.any().ask(api -> {
            if (world.random.nextInt(30) == 0) {
                PrivacyReport report = new PrivacyReport(api.releases());
                report.ofDay(report.today());
                report.ofDays(null, null, 0);
            }
            return api.releases().ofLatest(Release::minute);
        });
        world.check(
                latest >= known || world.isRollbackUnseen,
                Promise.P3_WHOLE_AND_IN_ORDER,
                () -> "the latest minute went back from " + Minutes.format(known) + " to " + Minutes.format(latest));
    }

    private Question question(Question.Kind kind, int minute) {
        return new Question(
                kind,
                minute,
                world.random.nextInt(cluster.genesis.settings().privacy().keys().size()),
                Workload.track(world.random.nextInt(6)),
                world.pick(Workload.REGIONS),
                world.pick(List.of(RowFormat.values())));
    }

    private Answer ask(Question question) {
        Read read = cluster.any().ask(api -> {
            Release release = api.releases().at(question.minute());
            return new Read(
                    read(question, release, question.ask(api, release)),
                    release.view().schedule());
        });
        Answer answer = read.answer();
        takeMarksOut(question, answer, read.schedule());
        Answer first =
                answers.computeIfAbsent(question, _ -> new HashMap<>()).putIfAbsent(answer.readableMinutes(), answer);
        world.check(
                first == null || first.equals(answer),
                Promise.P1_ONE_VALUE,
                () -> question + " gave " + first + ", and then " + answer);
        if (question.kind() != Question.Kind.SUM && question.kind() != Question.Kind.PERIODS) {
            answer.rows().forEach(row -> keep(question, answer.fields(), row));
        }
        if (question.kind() == Question.Kind.DOWNLOAD) {
            downloads.add(new Download(
                    question.minute(),
                    question.keyIndex(),
                    answer.rows().stream()
                            .map(row -> keyOf(answer.fields(), row))
                            .collect(Collectors.toSet())));
        }
        return answer;
    }

    /** Checks them, and leaves the values, which must never change. */
    private void takeMarksOut(Question question, Answer answer, Schedule schedule) {
        for (int row = 0; row < answer.rows().size(); row++) {
            // An outage of the cluster adds an incident, and from then on every row has these columns.
            for (String column : List.of("incomplete", "change_incomplete")) {
                boolean isMarked = Objects.equals(answer.rows().get(row).remove(column), true);
                Optional<String> wrong =
                        incomplete.judge(new Mark(question, answer.readableMinutes(), row, column), isMarked, schedule);
                world.check(wrong.isEmpty(), Promise.P1_ONE_VALUE, wrong::orElseThrow);
            }
            Object delayed = answer.rows().get(row).remove("delayed");
            Object asOf = answer.rows().get(row).remove("delayed_as_of");
            if (delayed != null && asOf != null) {
                Mark mark = new Mark(question, answer.readableMinutes(), row, asOf);
                Object first = marks.putIfAbsent(mark, delayed);
                world.check(
                        first == null || first.equals(delayed),
                        Promise.P1_ONE_VALUE,
                        () -> mark + " was " + first + ", and then " + delayed);
            }
        }
    }

    private static Answer read(Question question, Release release, Table table) throws IOException {
        List<@Nullable Object[]> lines = table.rows().toList();
        new Table(table.summary(), table.columns(), lines.stream(), table.counted())
                .writeTo(OutputStream.nullOutputStream(), question.format());
        List<Map<String, @Nullable Object>> rows = new ArrayList<>();
        for (@Nullable Object[] line : lines) {
            Map<String, @Nullable Object> row = new TreeMap<>(
                    Map.of("track", question.track(), "region", question.region(), "minute", question.minute()));
            for (int column = 0; column < line.length; column++) {
                row.put(table.columns().get(column).name(), line[column]);
            }
            rows.add(row);
        }
        return new Answer(question.fields(release), question.readableMinutes(release), rows);
    }

    /** Different questions must agree too, wherever they show the same key and minute. */
    private void keep(Question question, List<String> fields, Map<String, @Nullable Object> row) {
        int minute = (Integer) Objects.requireNonNull(row.get("minute"));
        List<String> key = keyOf(fields, row);
        if (row.get("count") instanceof Long count) {
            values.add(new Value(minute, question.keyIndex(), key, count));
        }
        for (String column : List.of("count", "stddev", "estimate", "listed")) {
            Object value = row.get(column);
            Object first = value == null ? null : cells.putIfAbsent(new Cell(minute, key, column), value);
            world.check(
                    first == null || first.equals(value),
                    Promise.P1_ONE_VALUE,
                    () -> "the " + column + " of " + key + " at " + Minutes.format(minute) + " was " + first
                            + ", and is " + value + " in " + question);
        }
    }

    private static List<String> keyOf(List<String> fields, Map<String, @Nullable Object> row) {
        return fields.stream().map(field -> String.valueOf(row.get(field))).toList();
    }
}
