package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Failure;
import hushcount.cli.send.ModelTopic.Place;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The connector's own reading and committing against a model of Kafka, with the reasons recorded outside it. */
class CommitReasonsTest {
    private static final int SEEDS = 400;
    private static final int STEPS = 250;
    private static final List<String> KINDS = List.of("song", "advert");
    /** The second is mistyped. */
    private static final List<String> WANTED_KINDS = List.of("song", "Song");

    @Test
    void everyCommittedOffsetHasAReasonAndTheRightOptionsReachTheEnd() throws IOException {
        checkHistories(true);
    }

    @Test
    void soItIsWithoutTopicIds() throws IOException {
        checkHistories(false);
    }

    @Test
    void withoutTopicIdsAMemberThatStartsDoesNotHideANewTopicFromAnother() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            History history = new History(seed, false);
            history.topic.addPartition();
            TopicPartition ofPaused = history.topic.partitions.getFirst();
            History.Connector paused = history.new Connector("song", true);
            paused.member.own = List.of(ofPaused);
            history.topic.append(ofPaused, play("song"));
            paused.work();

            history.topic.makeAgain(false);
            history.topic.append(ofPaused, play("song"));
            history.topic.append(ofPaused, play("song"));
            History.Connector started = history.new Connector("song", true);
            started.member.own = List.of(history.topic.partitions.getLast());
            started.work();
            paused.work();

            history.checkReasons();
            assertThat(history.isAtEnd()).isTrue();
        }
    }

    @Test
    void whatARehearsalHasReadInTheLiveGroupIsReadAgain() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            History history = new History(seed, true);
            TopicPartition partition = history.topic.partitions.getFirst();
            history.topic.append(partition, play("song"));
            history.new Connector("song", true).work();

            history.topic.append(partition, play("song"));
            history.new Connector("song", true, "trial", new LaggingBookmark()).work();
            history.accounted.clear();
            history.new Connector("song", true).work();

            assertThat(history.accounted).containsExactly(new Place(0, 0, 1));
        }
    }

    @Test
    void aRehearsalsPartitionThatTheBookmarkLacksIsOwedFromItsStart() throws IOException {
        History history = new History(0, true);
        history.topic.addPartition();
        TopicPartition added = history.topic.partitions.getLast();
        history.topic.append(added, play("song"));
        history.new Connector("song", true, "trial", new LaggingBookmark()).work();
        history.accounted.clear();
        while (history.topic.earliest(added) == 0) {
            history.topic.deleteSome();
        }

        history.new Connector("song", true).work();

        assertThat(history.accounted).containsExactly(new Place(0, 1, 0));
    }

    @Test
    void withoutTopicIdsAnOffsetThatOutlivesItsTopicIsNotTrusted() throws IOException {
        History history = new History(0, false);
        TopicPartition partition = history.topic.partitions.getFirst();
        history.topic.append(partition, play("song"));
        history.new Connector("song", true).work();

        history.topic.makeAgain(true);
        history.topic.append(partition, play("advert"));
        history.topic.append(partition, play("song"));
        history.new Connector("song", true).work();

        history.checkReasons();
    }

    @Test
    void aRunningConnectorSendsARestoredClusterWhatItsBookmarkLacks() throws IOException {
        History history = new History(0, true);
        TopicPartition partition = history.topic.partitions.getFirst();
        History.Connector connector = history.new Connector("song", true);
        history.topic.append(partition, play("song"));
        connector.work();
        Map<Integer, Bookmark.Spot> backup = history.bookmark.read();
        Set<Place> backedUp = Set.copyOf(history.accounted);
        history.topic.append(partition, play("song"));
        connector.work();

        history.bookmark.saved.putAll(backup);
        history.bookmark.nextRun = "restored";
        history.accounted.retainAll(backedUp);
        connector.work();

        history.checkReasons();
        assertThat(history.isAtEnd()).isTrue();
    }

    private static void checkHistories(boolean hasIds) throws IOException {
        for (int seed = 0; seed < SEEDS; seed++) {
            History history = new History(seed, hasIds);
            for (int step = 0; step < STEPS; step++) {
                history.takeAnyStep();
                history.checkReasons();
            }
            history.readToEnd();
            history.checkReasons();
        }
    }

    private static String play(String kind) {
        return """
                {"event_id": "e", "user": "u", "time": "2026-03-06T05:00:00Z", "track": "t", "kind": "%s"}""".formatted(kind);
    }

    private static final class History {
        private final int seed;
        private final boolean hasIds;
        private final Random random;
        private final ModelTopic topic;
        private final LaggingBookmark bookmark = new LaggingBookmark();
        /** By a verdict, a kept refusal or a reported gap. */
        private final Set<Place> accounted = new HashSet<>();
        /** By the options that find events. What the mistyped ones leave out has no reason. */
        private final Set<Place> filtered = new HashSet<>();

        private boolean hasFoundEvent;
        private Connector connector;

        History(int seed, boolean hasIds) throws IOException {
            this.hasIds = hasIds;
            this.seed = seed;
            random = new Random(seed);
            topic = new ModelTopic(random);
            connector = anyConnector();
            while (topic.groupOffsets.isEmpty()) {
                connector.poll();
                connector.offsets.keepUp();
            }
            bookmark.saveIfDue();
        }

        private Connector anyConnector() {
            return new Connector(WANTED_KINDS.get(random.nextInt(2)), random.nextInt(3) == 0);
        }

        void takeAnyStep() throws IOException {
            try {
                switch (random.nextInt(16)) {
                    case 0, 1, 2 -> topic.append(topic.anyPartition(), anyRecord());
                    case 3 -> topic.deleteSome();
                    case 4 -> connector = anyConnector();
                    case 5 -> takeRareStep();
                    case 6, 7, 8 -> connector.answerOldest();
                    case 9, 10 -> connector.offsets.keepUp();
                    case 11 -> connector.rebalance();
                    default -> connector.poll();
                }
            } catch (Failure e) {
                assertThat(e).hasMessageContaining("before they were read");
                connector.rebalance();
                connector = anyConnector();
            }
        }

        private String anyRecord() {
            return random.nextInt(5) == 0 ? "{broken" : play(KINDS.get(random.nextInt(2)));
        }

        private void takeRareStep() {
            switch (random.nextInt(8)) {
                case 0 -> topic.makeAgain(hasIds && random.nextBoolean());
                case 1 -> topic.addPartition();
                case 2, 3 -> topic.groupOffsets.clear();
                default -> connector.losePartitions();
            }
        }

        void checkReasons() {
            topic.groupOffsets.forEach((partition, committed) -> assertThat(LongStream.range(
                                    0, topic.withOldOffset.contains(partition) ? 0 : committed.offset())
                            .mapToObj(offset -> new Place(topic.generation, partition.partition(), offset))
                            .filter(place -> !accounted.contains(place) && !(hasFoundEvent && filtered.contains(place)))
                            .toList())
                    .as("committed without a reason, with seed %d", seed)
                    .isEmpty());
        }

        void readToEnd() throws IOException {
            topic.append(topic.anyPartition(), play("song"));
            connector = new Connector("song", true);
            for (int step = 0; step < 4 * STEPS && !isAtEnd(); step++) {
                connector.poll();
                connector.answerOldest();
                connector.offsets.keepUp();
            }
            assertThat(isAtEnd()).as("at the end, with seed %d", seed).isTrue();
        }

        private boolean isAtEnd() {
            return topic.partitions.stream()
                    .allMatch(partition -> topic.groupOffsets.containsKey(partition)
                            && !topic.withOldOffset.contains(partition)
                            && topic.groupOffsets.get(partition).offset() == topic.end(partition));
        }

        /** One run of the command, and the cluster that answers it. A run that is replaced was killed. */
        private final class Connector implements Destination {
            private final ModelTopic.Member member = topic.new Member(this::notePolled);
            private final Deque<Runnable> answers = new ArrayDeque<>();
            private final String wantedKind;
            private final boolean keepsRefused;
            private final GroupOffsets offsets;
            private final TopicReader reader;
            private List<Place> batch = new ArrayList<>();
            private boolean hasJoined;

            Connector(String wantedKind, boolean keepsRefused) {
                this(wantedKind, keepsRefused, "live", bookmark);
            }

            Connector(String wantedKind, boolean keepsRefused, String run, LaggingBookmark ofRun) {
                this.wantedKind = wantedKind;
                this.keepsRefused = keepsRefused;
                LayoutOptions options = new LayoutOptions();
                options.conditions = List.of("kind=" + wantedKind);
                var rules = new RecordReader.Rules(
                        RowRules.fixed(options, List.of("track"), true), null, false, keepsRefused);
                var identity = new TopicIdentity(
                        ModelTopic.NAME, "kafka", _ -> hasIds ? new Uuid(1, topic.generation) : Uuid.ZERO_UUID);
                Positions positions = new Positions(new Mark(wantedKind));
                ofRun.belongTo(identity, run);
                offsets = new GroupOffsets(
                        member, identity, new Landmarks(topic::lacking), positions, ofRun, new RefusalSamples(""));
                reader = new TopicReader(member, offsets, positions, new TopicRecords(rules, true), this);
            }

            private void notePolled(ConsumerRecord<byte[], byte[]> record) {
                if (wantedKind.equals("song") && !new String(record.value(), UTF_8).equals(play("song"))) {
                    filtered.add(new Place(topic.generation, record.partition(), record.offset()));
                }
            }

            void poll() throws IOException {
                if (!hasJoined) {
                    rejoin();
                }
                reader.poll(_ -> {}, () -> false);
                reader.flush();
            }

            /** For long enough to get past the commits that are lost. */
            void work() throws IOException {
                for (int turn = 0; turn < 30; turn++) {
                    poll();
                    answerOldest();
                    offsets.keepUp();
                }
            }

            void answerOldest() {
                Optional.ofNullable(answers.poll()).ifPresent(Runnable::run);
            }

            void rebalance() {
                while (!answers.isEmpty()) {
                    answerOldest();
                }
                offsets.onPartitionsRevoked(topic.partitions);
                rejoin();
            }

            void losePartitions() {
                offsets.onPartitionsLost(topic.partitions);
                rejoin();
            }

            private void rejoin() {
                hasJoined = true;
                member.rejoin();
                offsets.onPartitionsAssigned(member.assignment());
            }

            @Override
            public void add(Row row) {
                hasFoundEvent |= row.problem() == null;
                if (row.problem() == null || keepsRefused) {
                    batch.add(placeOf(row.source(), row.line()));
                }
            }

            @Override
            public void lose(Refusals.Refused report, long records) {
                LongStream.range(0, records).forEach(n -> batch.add(placeOf(report.source(), report.line() + n)));
            }

            @Override
            public CompletableFuture<Receipt> flush() {
                List<Place> sent = batch;
                batch = new ArrayList<>();
                CompletableFuture<Receipt> receipt = new CompletableFuture<>();
                answers.add(() -> {
                    accounted.addAll(sent);
                    receipt.complete(Receipt.FINAL);
                });
                return receipt;
            }

            private Place placeOf(String source, long offset) {
                return new Place(topic.generation, Integer.parseInt(source.replaceFirst(".*/", "")), offset);
            }
        }
    }

    /** A kill loses what was noted since the last save. */
    private static final class LaggingBookmark implements Bookmark {
        private final Map<Integer, Spot> saved = new HashMap<>();
        private final Map<Integer, Spot> unsaved = new HashMap<>();
        private TopicIdentity topic;
        private String run;
        private @Nullable String nextRun;

        void belongTo(TopicIdentity ofNewRun, String ofCluster) {
            run = ofCluster;
            topic = ofNewRun;
            unsaved.clear();
        }

        @Override
        public Map<Integer, Spot> read() {
            return Map.copyOf(saved);
        }

        @Override
        public void note(Map<TopicPartition, OffsetAndMetadata> committed) {
            committed.forEach(
                    (partition, offset) -> unsaved.put(partition.partition(), new Spot(topic.id(), offset.offset())));
        }

        @Override
        public void saveIfDue() {
            saved.putAll(unsaved);
        }

        @Override
        public String run() {
            return run;
        }

        @Override
        public boolean followRun() {
            if (nextRun == null) {
                return false;
            }
            belongTo(topic, nextRun);
            nextRun = null;
            return true;
        }
    }
}
