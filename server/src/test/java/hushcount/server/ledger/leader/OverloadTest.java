package hushcount.server.ledger.leader;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.BusyException;
import hushcount.server.raft.Replica;
import hushcount.server.view.ManualClock;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Ingest;
import hushcount.wire.Verdicts;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader on a manual clock, whose judge works through so many bytes a second. */
class OverloadTest {
    private static final long T0 = Minutes.startMillis(NOON);
    private static final List<DayRules> RULES = List.of(Fixtures.rules(DAY, new Caps(10, 2, 0)));
    private static final Standing STANDING = new Standing(HashRange.ALL, NOON, T0, 0, RULES, List.of());
    private static final Proposer.Orders ORDERS =
            new Proposer.Orders(T0, false, () -> completedFuture(false), 0, RULES, 0);
    private static final int TICKS_A_SECOND = 50;
    private static final List<EventBatch> BATCHES =
            IntStream.of(500, 1000, 2000, 4000).mapToObj(OverloadTest::batchOf).toList();

    private record Logged(List<EventBatch> batches, CompletableFuture<List<Verdicts>> verdicts) {
        int bytes() {
            return batches.stream().mapToInt(EventBatch::size).sum();
        }
    }

    private final ManualClock clock = new ManualClock();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Deque<Logged> withJudge = new ArrayDeque<>();
    private final Proposer proposer = new Proposer(
            clock,
            (Replica) Proxy.newProxyInstance(
                    Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, (_, _, _) -> true),
            this::log,
            () -> this.isOpeningSlots,
            () -> {});

    private boolean isOpeningSlots;
    private boolean isLarge = true;
    private boolean takesATrickle;
    private boolean hasNeededRelief;
    private double dueBytes;
    private double workedBytes;
    private long judgedBytes;
    private long answeredBytes;
    private long refusals;
    private long longestWaitMillis;

    @ParameterizedTest(name = "{0} MB a second, and {1} times as much is offered")
    @CsvSource({"0.5, 1.5", "0.5, 6", "2, 1.5", "2, 3", "2, 6", "8, 3"})
    void underOverloadTheJudgeStaysBusyAndItsAnswersComeLongBeforeProducersGiveUp(double speed, double times) {
        run(20, speed, speed * times);
        long before = answeredBytes;
        longestWaitMillis = 0;
        run(30, speed, speed * times);

        assertThat((answeredBytes - before) / 30e6).isGreaterThan(0.95 * speed);
        assertThat(longestWaitMillis).isLessThan(4_000);
    }

    @Test
    void whatWasJudgedIsAnsweredHoweverLongThatTook() {
        run(5, 2, 1);
        run(60, 0, 1);
        run(10, 2, 0);

        assertThat(longestWaitMillis).isGreaterThan(55_000);
        assertThat(answeredBytes).isEqualTo(judgedBytes);
    }

    @Test
    void batchesThatAreLargerThanTheCreditGoToTheJudgeOneByOne() {
        run(20, 0.5, 3);
        run(10, 0.5, 0);
        EventBatch large = batchOf(40_000);
        assertThat(large.size()).isGreaterThan(Credit.LEAST_BYTES * 3 / 2);
        for (int producer = 0; producer < 3; producer++) {
            offer(large);
            proposer.lead(STANDING, ORDERS);
        }

        assertThat(withJudge).hasSize(1);
    }

    /** Clients, released ones too, shrink a refused batch until it has 64 events. */
    @Test
    void theSmallestBatchOfAClientIsJudgedInAnyOverload() {
        run(20, 2, 12);
        for (int attempt = 0; attempt < 20; attempt++) {
            var outcome = proposer.submit(batchOf(64));
            run(4, 2, 12);
            assertThat(outcome).isCompletedWithValueMatching(Ingest.Judged.class::isInstance);
        }
    }

    @Test
    void aLeaderThatHasBecomeFastAgainSoonRefusesNothing() {
        run(30, 0.5, 3);
        run(2, 40, 20);
        refusals = 0;
        run(5, 40, 20);

        assertThat(refusals).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noOverloadMakesASoundLeaderCallForAnother(boolean large) {
        isLarge = large;
        run(5, 5, 1);
        run(90, 5, 30);

        assertThat(proposer.isStrained()).isTrue();
        assertThat(hasNeededRelief).isFalse();
    }

    @Test
    void neitherDoSlowMomentsOfALargeShard() {
        for (int moment = 0; moment < 5; moment++) {
            run(20, 0, 0.5);
            run(5, 5, 0.5);
        }

        assertThat(hasNeededRelief).isFalse();
    }

    @Test
    void norDoesOpeningItsSlotsHoweverLongThatTakes() {
        isOpeningSlots = true;
        run(60, 0, 0.5);
        isOpeningSlots = false;
        run(10, 1, 0.5);

        assertThat(hasNeededRelief).isFalse();
    }

    @ParameterizedTest(name = "it answers {0} MB a second of {1}, and takes only a trickle: {2}")
    @CsvSource({"0, 0.1, false", "0, 6, false", "1, 6, false", "5, 1, true"})
    void oneThatIsFarTooSlowForHalfAMinuteCallsForAnother(double speed, double offered, boolean trickle) {
        run(5, 5, 1);
        takesATrickle = trickle;
        run(29, speed, offered);
        assertThat(hasNeededRelief).isFalse();

        run(10, speed, offered);
        assertThat(hasNeededRelief).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void soDoesOneWhoseProducersEachWaitForTheirLastSlowAnswer(int producers) {
        for (int request = 0; request < 40; request++) {
            assertThat(hasNeededRelief && request < 30).isFalse();
            for (int producer = 0; producer < producers; producer++) {
                var _ = proposer.submit(BATCHES.getFirst());
            }
            run(0.9, 0, 0);
            judge(1e6);
            run(0.02, 0, 0);
        }

        assertThat(hasNeededRelief).isTrue();
        assertThat(proposer.staysSlow()).isTrue();
        assertThat(proposer.isStrained()).isTrue();

        run(4, 5, 1);
        assertThat(proposer.staysSlow()).isFalse();
    }

    @Test
    void aFailedHandOverDoesNotStartTheHalfMinuteAnew() {
        run(35, 0, 0.1);
        for (int tick = 0; tick < 8 * TICKS_A_SECOND; tick++) {
            while (!withJudge.isEmpty()) {
                withJudge.removeFirst().verdicts().completeExceptionally(new BusyException(1));
            }
            run(1.0 / TICKS_A_SECOND, 0, 0.5);
        }

        assertThat(proposer.staysSlow()).isTrue();
    }

    /** Producers that were refused pause, and a slot may be opened anew at any time. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noBriefRespiteMakesASlowLeaderPassForSound(long seed) {
        var respites = new SplittableRandom(seed);
        for (int round = 0; round < 8; round++) {
            run(respites.nextInt(6, 12), 0.5, 3);
            isOpeningSlots = respites.nextBoolean();
            run(respites.nextDouble(0.3, 1), 100, respites.nextBoolean() ? 0 : 0.1);
            isOpeningSlots = false;
        }

        assertThat(hasNeededRelief).isTrue();
    }

    @Test
    void aSmallShardWithLittleToDoCallsForAnotherAtOnce() {
        isLarge = false;
        run(5, 2, 0.1);
        var _ = proposer.submit(BATCHES.getFirst());
        run(1.3, 0, 0);

        assertThat(hasNeededRelief).isTrue();
    }

    @Test
    void aLeaderThatIsIdleBetweenOneCallersSlowAnswersIsNotStrained() {
        for (int request = 0; request < 3; request++) {
            var _ = proposer.submit(BATCHES.getFirst());
            run(0.9, 0, 0);
            judge(BATCHES.getFirst().size());
        }

        assertThat(proposer.isStrained()).isFalse();
    }

    private static EventBatch batchOf(int events) {
        return Fixtures.batch(IntStream.range(0, events)
                .mapToObj(user -> new Event(events + user, user, T0, "track"))
                .toArray(Event[]::new));
    }

    /** The rates are in megabytes a second. */
    private void run(double seconds, double speed, double offered) {
        for (int tick = 0; tick < seconds * TICKS_A_SECOND; tick++) {
            clock.advanceMillis(1000 / TICKS_A_SECOND);
            judge(speed * 1e6 / TICKS_A_SECOND);
            for (dueBytes += offered * 1e6 / TICKS_A_SECOND; dueBytes > 0; ) {
                EventBatch batch = BATCHES.get(random.nextInt(BATCHES.size()));
                dueBytes -= batch.size();
                offer(batch);
            }
            proposer.lead(STANDING, ORDERS);
            hasNeededRelief |= proposer.needsRelief(isLarge, takesATrickle);
        }
    }

    private void offer(EventBatch batch) {
        if (proposer.refuses(batch)) {
            refusals++;
            return;
        }
        long sentMillis = clock.currentTimeMillis();
        var _ = proposer.submit(batch).thenAccept(outcome -> {
            longestWaitMillis = Math.max(longestWaitMillis, clock.currentTimeMillis() - sentMillis);
            answeredBytes += outcome instanceof Ingest.Judged ? batch.size() : 0;
        });
    }

    private CompletableFuture<List<Verdicts>> log(Entry entry) {
        withJudge.add(new Logged(entry.batches(), new CompletableFuture<>()));
        return withJudge.getLast().verdicts();
    }

    private void judge(double bytes) {
        workedBytes += bytes;
        while (!withJudge.isEmpty() && workedBytes >= withJudge.getFirst().bytes()) {
            Logged done = withJudge.removeFirst();
            workedBytes -= done.bytes();
            judgedBytes += done.bytes();
            done.verdicts()
                    .complete(done.batches().stream()
                            .map(batch -> new Verdicts(batch.count()))
                            .toList());
        }
        workedBytes = withJudge.isEmpty() ? 0 : workedBytes;
    }
}
