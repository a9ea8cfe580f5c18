package hushcount.server.ledger.leader;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.view.ManualClock;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Ingest;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProposerTest {
    private static final long T0 = Minutes.startMillis(NOON);
    private static final List<DayRules> RULES = List.of(Fixtures.rules(DAY, new Caps(10, 2, 0)));
    private static final Standing STANDING = new Standing(HashRange.ALL, NOON, T0, 0, RULES, List.of());

    private final List<Entry> entries = new ArrayList<>();
    private final List<CompletableFuture<byte[]>> answers = new ArrayList<>();
    private boolean isOpeningSlots;
    private final Replica replica = replicaThatNeverCommits();
    private final Proposer proposer = new Proposer(
            Environment.SYSTEM,
            replica,
            entry -> replica.propose(entry.encode()).thenApply(Entry::decodeAnswer),
            () -> this.isOpeningSlots,
            () -> {});

    @Test
    void aLonePartGoesAtOnceAndThoseBehindItMerge() {
        var first = proposer.submit(batch(1, user -> user));
        lead(T0);
        var second = proposer.submit(batch(2, user -> user));
        var third = proposer.submit(batch(3, user -> user));
        lead(T0);
        answers.getFirst().completeExceptionally(new NotLeaderException(1, Optional.of("b")));
        assertThat(first).isCompletedWithValue(new Ingest.NotLeader("b"));
        lead(T0);
        assertThat(entries).extracting(entry -> entry.batches().size()).containsExactly(1, 2);
        answers.getLast().complete(Entry.encodeAnswer(List.of(new Verdicts(2), new Verdicts(3))));
        assertThat(List.of(second, third))
                .extracting(
                        outcome -> ((Ingest.Judged) outcome.join()).verdicts().size())
                .containsExactly(2, 3);
    }

    @Test
    void thePaceHoldsNoPartPastTheEndOfItsMinute() {
        Proposer paced = new Proposer(
                new ManualClock(),
                replica,
                entry -> replica.propose(entry.encode()).thenApply(Entry::decodeAnswer),
                () -> false,
                () -> {});
        IntToLongFunction leadAt = millis -> paced.lead(
                STANDING, new Proposer.Orders(T0 + millis, false, () -> completedFuture(false), 0, RULES, 0));
        var _ = paced.submit(batch(1, user -> user));
        var _ = paced.submit(batch(1, user -> user + 1));
        var _ = leadAt.applyAsLong(59_880);
        answers.getLast().complete(Entry.encodeAnswer(List.of(new Verdicts(1), new Verdicts(1))));
        var _ = paced.submit(batch(1, user -> user + 2));

        long restNanos = leadAt.applyAsLong(59_890);
        assertThat(entries).as("it waits for a second part").hasSize(1);
        assertThat(restNanos).isEqualTo(10_000_000);

        var _ = leadAt.applyAsLong(59_900);
        assertThat(entries).extracting(entry -> entry.batches().size()).containsExactly(2, 1);
    }

    @ParameterizedTest(name = "the clocks are {0} ms behind the log, and disputed: {1}, or later: {2}")
    @CsvSource({
        "0,false,false,EARLY,LATE",
        "1000,false,false,EARLY,LATE",
        "0,true,false,RETRY,RETRY",
        "0,false,true,RETRY,RETRY",
        "3600000,false,false,RETRY,RETRY"
    })
    void noEventIsRefusedByATimeThatIsInDoubt(
            long behindMillis, boolean disputed, boolean later, Verdict early, Verdict late) {
        var outcome = proposer.submit(batch(4, user -> user));
        proposer.lead(
                STANDING, new Proposer.Orders(T0 - behindMillis, disputed, () -> completedFuture(later), 0, RULES, 0));
        Verdicts logged = new Verdicts(4);
        logged.set(0, Verdict.EARLY);
        logged.set(1, Verdict.LATE);
        logged.set(2, Verdict.COUNTED, NOON);
        logged.set(3, Verdict.CAPPED_POINTS);
        answers.getLast().complete(Entry.encodeAnswer(List.of(logged)));

        assertThat(IntStream.range(0, 4).mapToObj(((Ingest.Judged) outcome.join()).verdicts()::verdict))
                .containsExactly(early, late, Verdict.COUNTED, Verdict.CAPPED_POINTS);
    }

    @Test
    void partsWaitForTheirSlotsTogether() {
        isOpeningSlots = true;
        for (int part = 0; part < 3; part++) {
            var _ = proposer.submit(batch(1, user -> user));
            lead(T0);
        }
        assertThat(entries).hasSize(3);
    }

    @Test
    void theOpeningIsNotOverForThePartsThatWaitedUntilTheyAreJudged() {
        isOpeningSlots = true;
        var _ = proposer.submit(batch(1, user -> user));
        lead(T0);
        isOpeningSlots = false;
        assertThat(proposer.owesHeldUpVerdicts()).isTrue();

        answers.getFirst().complete(Entry.encodeAnswer(List.of(new Verdicts(1))));
        var _ = proposer.submit(batch(1, user -> user));
        lead(T0);
        assertThat(proposer.owesHeldUpVerdicts()).isFalse();
    }

    @Test
    void partsThatWaitForSlotsAreSentOnAsSoonAsTheLeadIsLost() {
        isOpeningSlots = true;
        var outcome = proposer.submit(batch(1, user -> user));
        lead(T0);

        proposer.standBy();
        assertThat(outcome).isCompletedWithValue(new Ingest.NotLeader("b"));
    }

    @Test
    void aSealOvertakesAFullQueue() {
        EventBatch batch = batch(10_000, user -> user);
        int accepted = 0;
        while (!proposer.submit(batch).isDone()) {
            accepted++;
        }
        assertThat(accepted * batch.size()).isLessThanOrEqualTo(Backlog.MOST_BYTES);
        lead(T0);
        int before = entries.size();
        lead(T0 + Minutes.MILLIS);
        lead(T0 + Minutes.MILLIS);
        assertThat(entries).hasSize(before + 1).allMatch(entry -> entry.encode().length <= Replica.MAX_ENTRY_BYTES);
        assertThat(entries.getLast())
                .isEqualTo(new Entry(
                        List.of(),
                        T0 + Minutes.MILLIS,
                        0,
                        List.of(),
                        entries.getFirst().tag()));
    }

    @Test
    void oneListenersFloodLeavesRoomForEveryoneElse() {
        Backlog backlog = new Backlog(() -> Backlog.MOST_BYTES);
        EventBatch flood = batch(10_000, _ -> 0);
        for (int part = 0; part < 100; part++) {
            backlog.offer(flood, 0);
        }
        assertThat(backlog.bytes()).isLessThan(Backlog.MOST_BYTES / 3);

        Part mixed = Objects.requireNonNull(backlog.offer(batch(4, place -> place % 2 * (place + 1)), 0));
        Verdicts logged = new Verdicts(mixed.batch.count());
        logged.set(0, Verdict.COUNTED, NOON);
        logged.set(1, Verdict.LATE);
        mixed.answer(logged);
        assertThat(IntStream.range(0, 4).mapToObj(((Ingest.Judged) mixed.outcome.join()).verdicts()::verdict))
                .containsExactly(Verdict.RETRY, Verdict.COUNTED, Verdict.RETRY, Verdict.LATE);
    }

    @Test
    void manyBusyListenersAreNoFlood() {
        var guard = new FloodGuard();
        assertThat(IntStream.range(0, 100_000)).allMatch(event -> guard.admit(event % 100 * 0x9e3779b97f4a7c15L));
    }

    @Test
    void aQueueThatHardlyMovesRefusesAtOnceHoweverShortItIs() {
        Backlog backlog = new Backlog(() -> Backlog.MOST_BYTES);
        EventBatch small = batch(1, user -> user);
        backlog.offer(small, 0);

        assertThat(backlog.hasRoom(small, Backlog.LONG_WAIT_NANOS - 1)).isTrue();
        assertThat(backlog.offer(small, Backlog.LONG_WAIT_NANOS)).isNull();
        backlog.take(1);
        assertThat(backlog.hasRoom(small, Backlog.LONG_WAIT_NANOS)).isTrue();
    }

    @Test
    void aLightPartGetsPastOtherProducersBacklogs() {
        Backlog backlog = new Backlog(() -> Backlog.MOST_BYTES);
        for (int producer = 0; producer < 4; producer++) {
            backlog.offer(batch(5_000, user -> user), 0);
        }

        assertThat(backlog.offer(batch(10, user -> user), Backlog.LONG_WAIT_NANOS))
                .isNotNull();
        assertThat(backlog.take(1)).map(part -> part.batch.count()).containsExactly(5_000, 10);
    }

    @Test
    void aLightPartIsNotRefusedBehindEntriesThatTakeSeconds() {
        var clock = new ManualClock();
        var slow = new Proposer(
                clock,
                replica,
                entry -> replica.propose(entry.encode()).thenApply(Entry::decodeAnswer),
                () -> false,
                () -> {});
        while (!slow.submit(batch(5_000, user -> user)).isDone()) {
            lead(slow, T0);
        }
        var light = slow.submit(batch(10, user -> user));

        for (int second = 0; second < 5; second++) {
            clock.advanceMillis(1000);
            lead(slow, T0);
        }
        assertThat(light).isNotDone();
        assertThat(entries.getLast().batches()).map(EventBatch::count).containsExactly(10);
    }

    private void lead(long timeMillis) {
        lead(proposer, timeMillis);
    }

    private static void lead(Proposer proposer, long timeMillis) {
        proposer.lead(STANDING, new Proposer.Orders(timeMillis, false, () -> completedFuture(false), 0, RULES, 0));
    }

    private static EventBatch batch(int events, IntUnaryOperator userAt) {
        return Fixtures.batch(IntStream.range(0, events)
                .mapToObj(place -> new Event(userAt.applyAsInt(place), place, T0, "track"))
                .toArray(Event[]::new));
    }

    private Replica replicaThatNeverCommits() {
        return (Replica) Proxy.newProxyInstance(
                Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, (_, method, arguments) -> {
                    if (method.getName().equals("leaderHint")) {
                        return Optional.of("b");
                    }
                    if (method.getName().equals("isLeader")) {
                        return false;
                    }
                    entries.add(Entry.decode((byte[]) arguments[0]));
                    answers.add(new CompletableFuture<>());
                    return answers.getLast();
                });
    }
}
