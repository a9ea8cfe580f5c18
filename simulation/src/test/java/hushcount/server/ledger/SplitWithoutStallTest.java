package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.simulation.HostProcess;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.simulation.raft.ModelHost;
import hushcount.wire.HashRange;
import hushcount.wire.Ingest;
import hushcount.wire.Stamp;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a child takes over from its parent. Time is simulated. Each listener has played one track once, and may play it twice. */
class SplitWithoutStallTest {
    private static final List<String> ALONE = List.of("a");
    private static final List<String> THREE = List.of("a", "b", "c");
    private static final int LISTENERS = 2000;
    private static final int CHILD = 2;
    private static final HashRange UPPER = HashRange.ALL.split(2).getLast();

    private interface Story {
        void play(BareLedgers ledgers, LedgerShard[] halves) throws IOException, InterruptedException;
    }

    private SimulatedProcess process;

    @BeforeAll
    static void prepareTheProcess() {
        HostProcess.prepare();
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 20));
    }

    /** The child has no majority and is not preferred here, so it would open nothing by itself. */
    @Test
    void aChildHasItsSlotsBeforeItHasALeader() {
        play(1, THREE, (ledgers, halves) -> {
            long whole = ledgers.on("a").listenerBytes();
            endMinute(ledgers, "a");
            ledgers.stop("b");
            ledgers.stop("c");
            await(() -> ledgers.on("a").listenerBytes() < whole * 3 / 4);

            ledgers.place(halves[0], halves[1].with(Placement.on(THREE.reversed())));
            process.sleep(Duration.ofSeconds(1));
            assertThat(ledgers.on("a").listenerBytes()).isGreaterThan(whole * 3 / 4);

            process.sleep(Duration.ofSeconds(10));
            assertThat(ledgers.on("a").listenerBytes()).isLessThan(whole * 3 / 4);
        });
    }

    @Test
    void aBatchWaitsForTheChildsFirstLeader() {
        play(1, ALONE, (ledgers, halves) -> {
            endMinute(ledgers, "a");
            CompletableFuture<Ingest.Outcome> outcome = offerToChild(ledgers);
            ledgers.place(halves);
            await(outcome::isDone);

            Verdicts verdicts = ((Ingest.Judged) outcome.join()).verdicts();
            assertThat(verdicts.count(Verdict.DUPLICATE)).isEqualTo(verdicts.size());
        });
    }

    @Test
    void butNotForAChildThatDoesNotCome() {
        play(1, ALONE, (ledgers, _) -> {
            endMinute(ledgers, "a");
            CompletableFuture<Ingest.Outcome> outcome = offerToChild(ledgers);
            process.sleep(ComingLeads.LONGEST_WAIT.plusMillis(100));

            assertThat(outcome).isCompletedWithValue(new Ingest.StaleRoute());
        });
    }

    @Test
    void aLargeShardDoesNotSplitJustAfterItsLeadersStart() {
        play(1, ALONE, LedgerLimits.DEFAULT, (ledgers, _) -> {
            for (int first = LISTENERS; ledgers.on("a").listenerBytes() < 20 << 20; first += 10_000) {
                Event[] newListeners = IntStream.range(first, first + 10_000)
                        .mapToObj(user -> new Event(user, user, Minutes.startMillis(NOON), "x"))
                        .toArray(Event[]::new);
                assertAll(ledgers, 1, newListeners, Verdict.COUNTED);
            }
            ledgers.stop("a");
            ledgers.start("a");
            assertAll(ledgers, 1, plays(1, HashRange.ALL), Verdict.DUPLICATE);

            ledgers.setClock(NOON + 1);
            await(() -> ledgers.copy("a", 1).orElseThrow().sealedMinute() == NOON);
            assertThat(ledgers.copy("a", 1).orElseThrow().children()).isEmpty();

            process.sleep(Leads.NO_LARGE_SPLITS_FOR);
            ledgers.setClock(NOON + 2);
            await(() -> ledgers.copy("a", 1).orElseThrow().children().contains(CHILD));
        });
    }

    /** The leader, or every node, stops at some moment of the split. A leader that returns may find that the child has gone on. */
    @ParameterizedTest
    @MethodSource("seeds")
    void nothingIsLostOrCountedTwiceWhateverStopsMeanwhile(int seed) {
        var random = new SplittableRandom(seed);
        play(seed, THREE, (ledgers, halves) -> {
            ledgers.setClock(NOON + 1);
            process.sleep(Duration.ofMillis(random.nextInt(30)));
            if (random.nextBoolean()) {
                endMinute(ledgers, "a");
                ledgers.place(halves);
                process.sleep(Duration.ofMillis(random.nextInt(1200)));
            }
            List<String> stopped = random.nextInt(3) == 0 ? THREE : ALONE;
            for (String node : stopped) {
                ledgers.stop(node);
            }
            process.sleep(Duration.ofMillis(random.nextInt(3000)));
            for (String node : stopped) {
                ledgers.start(node);
            }
            endMinute(ledgers, "b");
            ledgers.place(halves);

            // A batch that a hand-over cut short would be sent again, and be partly a duplicate.
            await(() ->
                    leaderOf(ledgers, 1).equals("a") && leaderOf(ledgers, CHILD).equals("a"));
            assertThat(ledgers.offer("a", 1, plays(2, UPPER))).isEqualTo(new Ingest.StaleRoute());
            for (LedgerShard half : halves) {
                assertAll(ledgers, half.id(), plays(1, half.range()), Verdict.DUPLICATE);
                assertAll(ledgers, half.id(), plays(2, half.range()), Verdict.COUNTED);
                assertAll(ledgers, half.id(), plays(3, half.range()), Verdict.CAPPED_PER_KEY);
            }
        });
    }

    private void play(int seed, List<String> nodes, Story story) {
        play(seed, nodes, LedgerLimits.TINY, story);
    }

    private void play(int seed, List<String> nodes, LedgerLimits limits, Story story) {
        var scheduler = new Scheduler(seed, Instant.ofEpochMilli(Minutes.startMillis(NOON)));
        process = new SimulatedProcess(scheduler, new Machine("all", 8, 1));
        var _ = scheduler.run(process, () -> {
            try (BareLedgers ledgers = new BareLedgers(
                    process,
                    (directory, peers, copier) -> new ModelHost(process, directory, peers, copier, 1 << 20),
                    new Disk(scheduler).mount(),
                    nodes,
                    limits)) {
                await(() -> leaderOf(ledgers, 1).equals("a"));
                assertAll(ledgers, 1, plays(1, HashRange.ALL), Verdict.COUNTED);
                var ordered = new LedgerShard(1, HashRange.ALL, Placement.on(nodes), 0, CHILD, null);
                ledgers.place(ordered);
                // For the checkpoints that cut the shard into slots.
                process.sleep(Duration.ofSeconds(5));
                story.play(ledgers, ordered.halves().toArray(LedgerShard[]::new));
                return true;
            }
        });
    }

    private void endMinute(BareLedgers ledgers, String node) throws InterruptedException {
        ledgers.setClock(NOON + 1);
        await(() -> ledgers.copy(node, 1)
                .filter(copy -> copy.children().contains(CHILD))
                .isPresent());
    }

    private static CompletableFuture<Ingest.Outcome> offerToChild(BareLedgers ledgers) {
        var part = new Ingest.Part(CHILD, Fixtures.batch(Fixtures.FIELDS, List.of(plays(1, UPPER)), Stamp.NONE));
        return ledgers.on("a")
                .ingest(Ingest.encodeRequest(List.of(part)))
                .thenApply(answer -> Ingest.decodeAnswer(answer).getFirst());
    }

    private String leaderOf(BareLedgers ledgers, int shard) {
        List<String> members =
                ledgers.current().topology().ledgers().getFirst().placement().members();
        for (int tries = 0; ; tries++) {
            assertThat(tries).as("the looks for a leader").isLessThan(600);
            Optional<String> leader = members.stream()
                    .filter(node ->
                            ledgers.copy(node, shard).filter(LedgerCopy::leader).isPresent())
                    .findFirst();
            if (leader.isPresent()) {
                return leader.get();
            }
            pause();
        }
    }

    private void assertAll(BareLedgers ledgers, int shard, Event[] events, Verdict verdict) {
        Optional<Verdicts> verdicts = ledgers.trySend(shard, events);
        for (int tries = 0; verdicts.isEmpty(); tries++) {
            assertThat(tries).as("the tries of a batch").isLessThan(600);
            pause();
            verdicts = ledgers.trySend(shard, events);
        }
        assertThat(IntStream.range(0, events.length)
                        .mapToObj(verdicts.get()::verdict)
                        .distinct())
                .containsExactly(verdict);
    }

    private static Event[] plays(int number, HashRange range) {
        return IntStream.range(0, LISTENERS)
                .mapToObj(user ->
                        new Event(user, (user * 8L + number) * 0x9e3779b97f4a7c15L, Minutes.startMillis(NOON), "x"))
                .filter(event -> range.contains(event.listenerHash()))
                .toArray(Event[]::new);
    }

    private void await(BooleanSupplier condition) {
        for (int tries = 0; !condition.getAsBoolean(); tries++) {
            assertThat(tries).as("the looks at a condition").isLessThan(600);
            pause();
        }
    }

    private void pause() {
        try {
            process.sleep(Duration.ofMillis(100));
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
