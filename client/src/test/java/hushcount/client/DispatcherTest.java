package hushcount.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.client.FakeLedgers.Counted;
import hushcount.wire.RouteTable.Node;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are the simulation's, so they do not depend on the machine. */
class DispatcherTest {
    private static final int STREAM_EVENTS = 1_800;

    private static final int ELECTION_MILLIS = 1200;
    private static final long SOME_TIME = Simulation.FIRST_MINUTE * 60_000L;

    private final Simulation sim = new Simulation(1, 3, 6, null);

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    /** From seed 40 on, its requests go through doors. */
    private static Simulation seeded(int seed) {
        Simulation sim = new Simulation(seed, seed < 40 ? 3 + seed % 4 : 6, 1 + seed % 9, null);
        if (seed >= 40) {
            sim.formCells(3);
        }
        return sim;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyEventGetsItsOwnVerdictThroughAnyFaults(int seed) {
        Simulation sim = seeded(seed);
        sim.lostAnswers = 0.1;
        sim.latencyMillis = _ -> 1 << sim.random.nextInt(11);
        sim.ledgers.shedsEvent = () -> sim.random.nextInt(20) == 0;
        List<Submission> submissions = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            submissions.add(sim.send(sim.random.nextInt(100)));
            strike(sim);
            sim.run(sim.random.nextInt(400));
        }
        submissions.forEach(sim::await);

        int events = 0;
        for (Submission submission : submissions) {
            Verdicts verdicts = submission.result.join();
            for (int i = 0; i < verdicts.size(); i++) {
                assertThat(verdicts.minute(i)).isEqualTo(Simulation.FIRST_MINUTE + events++);
            }
        }
        assertThat(sim.ledgers.counted).hasSize(events);
        sim.run(1);
        assertThat(sim.dispatcher.isIdle()).isTrue();
        assertThat(sim.heldBytes).isZero();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noFutureThatOutlastsAWriteOffAcknowledgesADroppedEvent(int seed) {
        Simulation sim = new Simulation(seed, 3, 2 + seed % 7, null);
        sim.latencyMillis = _ -> 1 << sim.random.nextInt(9);
        sim.ledgers.busyShards.add(0);
        List<Submission> submissions = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            submissions.add(sim.send(100));
            sim.run(sim.random.nextInt(400));
        }
        sim.run(10_000 + sim.random.nextInt(60_000));
        sim.ledgers.writeOff(seed % 2 == 0);
        submissions.forEach(sim::await);

        List<Long> kept = sim.ledgers.counted.stream().map(Counted::timeMillis).toList();
        for (Submission submission : submissions) {
            Verdicts verdicts = submission.result.join();
            assertThat(verdicts.hasWithdrawn()).isTrue();
            assertThat(IntStream.range(0, verdicts.size())
                            .filter(event -> verdicts.verdict(event).acknowledged())
                            .mapToObj(event -> verdicts.minuteStart(event).toEpochMilli()))
                    .allMatch(kept::contains);
        }
        Submission later = sim.send(100);
        sim.await(later);
        assertThat(later.result.join().count(Verdict.COUNTED)).isEqualTo(100);
        assertThat(sim.heldBytes).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBusyLaneGathersUnlessItsCallerIsOutOfMemory(boolean outOfMemory) {
        Simulation sim = new Simulation(1, 3, 1, null);
        sim.latencyMillis = _ -> 40;
        Submission first = sim.send(2_000);
        sim.run(10);
        Submission second = sim.send(2_000);
        sim.await(first);
        long answered = sim.now;
        if (outOfMemory) {
            sim.dispatcher.stopGathering();
        }
        sim.await(second);
        assertThat(sim.now - answered).isBetween(outOfMemory ? 40L : 120L, outOfMemory ? 60L : 150L);
    }

    @Test
    void aLaneWithAMegabyteWaitingGathersNoLonger() {
        Simulation sim = new Simulation(1, 3, 1, null);
        sim.latencyMillis = _ -> 40;
        // These widen the lane's window beyond the last submission.
        for (int round = 0; round < 10; round++) {
            sim.await(sim.send(50_000));
        }
        sim.run(200);
        Submission first = sim.send(2_000);
        sim.run(10);
        Submission second = sim.send(50_000);
        sim.await(first);
        long answered = sim.now;
        sim.await(second);
        assertThat(sim.now - answered).isBetween(40L, 60L);
    }

    @Test
    void aSteadyStreamGoesInFewBatchesHoweverFastTheAnswersAre() {
        Simulation sim = new Simulation(1, 3, 1, null);
        for (int millis = 0; millis < 4800; millis += 5) {
            sim.send(100);
            sim.run(5);
        }

        assertThat(sim.requests).isBetween(4800 / 170, 4800 / 150);
    }

    @Test
    void callersThatWaitForTheirVerdictsAreNotHeldForAWholeGap() {
        Simulation sim = new Simulation(1, 3, 1, null);
        sim.send(500);
        sim.run(10);

        assertThat(sim.await(sim.send(500))).isLessThan(70);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRefusedEventIsNeverCountedByATryThatWasHeldUp(int seed) {
        Simulation sim = seeded(seed);
        sim.latencyMillis = _ -> sim.random.nextInt(8) == 0 ? sim.random.nextInt(20_000) : 20;
        sim.ledgers.refusesEvent = sim.random::nextBoolean;
        List<Submission> submissions = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            submissions.add(sim.send(sim.random.nextInt(30)));
            strike(sim);
            sim.ledgers.fenceFloor += sim.random.nextInt(10) == 0 ? 1000 : 0;
            sim.run(sim.random.nextInt(400));
        }
        submissions.forEach(sim::await);
        sim.run(35_000);

        assertThat(sim.ledgers.counted)
                .hasSize(submissions.stream()
                        .map(submission -> submission.result.join())
                        .mapToInt(verdicts -> verdicts.size() - verdicts.count(Verdict.EARLY))
                        .sum());
    }

    @Test
    void anEventThatMayHaveCountedIsNotCalledInvalidUnderNewFields() {
        EventBuffer buffer = sim.buffer(false, "track");
        buffer.set(0, "e1").set(1, "u").set(2, "t").add(SOME_TIME);
        sim.lostAnswers = 1;
        Submission submission = sim.send(buffer);
        sim.run(100);
        sim.ledgers.needFields("region", "track");
        sim.lostAnswers = 0;

        sim.await(submission);

        assertThat(sim.ledgers.counted).hasSize(1);
        assertThat(submission.result.join().verdict(0)).isEqualTo(Verdict.RETRY);
    }

    private static void strike(Simulation sim) {
        Node node = sim.nodes.get(sim.random.nextInt(sim.nodes.size()));
        switch (sim.random.nextInt(20)) {
            case 0, 1, 2 -> {
                Set<Node> down = sim.random.nextBoolean() ? sim.killed : sim.paused;
                down.add(node);
                sim.after(ELECTION_MILLIS, () -> sim.ledgers.depose(node));
                sim.after(sim.random.nextInt(12_000), () -> down.remove(node));
            }
            case 3 ->
                sim.ledgers.split(
                        sim.random.nextInt(sim.ledgers.route().shards().size()));
            case 4 -> sim.ledgers.needFields("region", "track");
            case 5 -> sim.ledgers.needFields("region");
            case 6 -> sim.ledgers.depose(node);
            default -> {}
        }
    }

    @Test
    void aFailedTryIsNotBlamedForWaitsOnceItsShardAnswers() {
        sim.await(sim.send(100));
        sim.ledgers.depose(sim.nodes.getFirst());
        sim.await(sim.send(100));

        assertThat(sim.dispatcher.reasonForWaiting()).startsWith("the cluster gives verdicts");
    }

    @Test
    void withoutFaultsAListenersEventsStayInOrderAndGoOnce() {
        sim.latencyMillis = _ -> 1 << sim.random.nextInt(9);
        for (int round = 0; round < 200; round++) {
            sim.send(round == 100 ? 120_000 : 20);
            sim.run(3);
        }
        sim.await(sim.send(100));
        sim.run(5000);

        assertThat(sim.eventsOnTheWire).isEqualTo(199 * 20 + 120_100);
        assertThat(sim.ledgers.counted.stream()
                        .collect(groupingBy(Counted::listener, mapping(Counted::timeMillis, toList()))))
                .allSatisfy((_, times) -> assertThat(times).isSorted());
    }

    @Test
    void aHeavyStreamIsSteppedSeldomButACallerThatWaitsIsNotKeptWaiting() {
        for (int millis = 0; millis < 400; millis += 2) {
            sim.send(500);
            sim.run(2);
        }
        assertThat(sim.steps).isLessThan(25);

        sim.run(1000);
        for (int round = 0; round < 5; round++) {
            assertThat(sim.await(sim.send(5000))).isBetween(20L, 26L);
        }
    }

    @Test
    void anIdleClientSendsAtOnceToEveryNode() {
        Simulation sim = new Simulation(1, 48, 144, null);

        assertThat(sim.await(sim.send(1))).isBetween(20L, 26L);
        sim.run(1000);
        assertThat(sim.await(sim.send(1000))).isBetween(20L, 26L);
    }

    @ParameterizedTest
    @CsvSource({"3, 6, 1, 7, 190", "48, 144, 1, 4, 350", "800, 1600, 25, 4, 350"})
    void aBusyClientSendsEachNodeOrCellFewRequests(
            int nodes, int shards, int cellSize, int mostPerSecond, int longestWaitMillis) {
        Simulation sim = new Simulation(1, nodes, shards, null);
        if (cellSize > 1) {
            sim.formCells(cellSize);
        }
        List<Long> waits = new ArrayList<>();
        int before = 0;
        for (int millis = -1000; millis < 5000; millis += 5) {
            before = millis == 0 ? sim.requests + sim.doors.size() : before;
            Submission submission = sim.send(37);
            var _ = submission.result.thenRun(() -> waits.add(sim.now - submission.sentMillis));
            sim.run(5);
        }

        assertThat(sim.requests + sim.doors.size())
                .as("with the first second, before the client is busy")
                .isLessThan(nodes / cellSize * (mostPerSecond + 1) * 6);
        assertThat(sim.requests + sim.doors.size() - before).isLessThan(nodes / cellSize * mostPerSecond * 5);
        assertThat(waits).hasSizeGreaterThan((6000 - longestWaitMillis) / 5).allMatch(wait -> wait < longestWaitMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verdictsResumeSoonAfterAnElection(boolean paused) {
        for (int nodes : new int[] {3, 48}) {
            Simulation sim = new Simulation(1, nodes, 3 * nodes, null);
            (paused ? sim.paused : sim.killed).add(sim.nodes.getFirst());
            sim.after(ELECTION_MILLIS, () -> sim.ledgers.depose(sim.nodes.getFirst()));
            Submission first = sim.send(2000);
            for (int millis = 10; millis < 3000; millis += 10) {
                sim.after(millis, () -> sim.send(50));
            }

            assertThat(sim.await(first)).isLessThan(ELECTION_MILLIS + 500);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardInTroubleIsNotFloodedWithItsBacklog(boolean leaderless) {
        Simulation sim = new Simulation(1, 3, 1, null);
        if (leaderless) {
            sim.killed.add(sim.nodes.getFirst());
        } else {
            sim.ledgers.busyShards.add(0);
        }
        Submission backlog = sim.send(50_000);
        sim.run(60_000);

        assertThat(sim.eventsOnTheWire).isLessThan(80_000);
        assertThat(sim.requests).isLessThan(100);

        sim.killed.clear();
        sim.ledgers.busyShards.clear();
        assertThat(sim.await(backlog)).isLessThan(63_000);
        assertThat(sim.ledgers.counted)
                .extracting(Counted::timeMillis)
                .hasSize(50_000)
                .isSorted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchesAreSoonLargeAgainAfterALeaderHasRefusedAllForAWhile(boolean isNewLeader) {
        Simulation sim = new Simulation(1, 3, 1, null);
        sim.latencyMillis = _ -> 200;
        if (isNewLeader) {
            sim.ledgers.depose(sim.nodes.getFirst());
        }
        sim.ledgers.busyShards.add(0);
        sim.send(100_000);
        sim.run(5000);
        sim.ledgers.busyShards.clear();

        sim.run(2000);

        assertThat(sim.ledgers.counted.size()).isGreaterThan(isNewLeader ? 60_000 : 20_000);
    }

    @Test
    void aSmallTryThatItsLeaderHeldForSecondsGoesAgainAtOnce() {
        Simulation sim = new Simulation(1, 3, 1, null);
        sim.ledgers.busyShards.add(0);
        sim.latencyMillis = _ -> 7000;
        Submission submission = sim.send(10);
        sim.run(6900);
        sim.latencyMillis = _ -> 20;
        long before = sim.eventsOnTheWire;

        sim.run(200);

        assertThat(sim.eventsOnTheWire - before).isEqualTo(10);
        sim.ledgers.busyShards.clear();
        sim.await(submission);
        assertThat(sim.ledgers.counted).hasSize(10);
    }

    @Test
    void anOverloadedShardGetsBatchesThatItAnswersInTimeAndAFastOneLargeOnes() {
        Simulation sim = new Simulation(1, 3, 1, null);
        List<Integer> sizes = new ArrayList<>();
        sim.latencyMillis = part -> {
            sizes.add(part.batch().count());
            return part.batch().count() / 10;
        };
        sim.await(sim.send(200_000));
        assertThat(sizes).as("events, at ten a millisecond").allMatch(events -> events < 20_000);
        assertThat(sizes.subList(2, sizes.size())).allMatch(events -> events < 10_000);

        sim.latencyMillis = part -> {
            sizes.add(part.batch().count());
            return 20;
        };
        sim.await(sim.send(400_000));
        assertThat(sizes).anyMatch(events -> events > 50_000);
    }

    @Test
    void fastShardsStayWithinSecondsOfOneThatIsOverloaded() {
        Simulation sim = overloadedAtFirstShard(null);

        List<Submission> sent = stream(sim, 48);

        assertThat(secondsAhead(sent)).isBetween(1.0, 4.0);
        assertThat(done(sent)).as("of 480, at a quarter of the speed").isGreaterThan(110);
        sim.latencyMillis = _ -> 20;
        sim.await(sent.getLast());
        assertThat(sim.ledgers.counted).hasSize(480 * STREAM_EVENTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverloadedShardThatStopsHoldsUpTheOthersNoLonger(boolean losesLeader) {
        Simulation sim = overloadedAtFirstShard(null);
        stream(sim, 10);
        if (losesLeader) {
            sim.killed.add(sim.nodes.getFirst());
        } else {
            sim.ledgers.busyShards.add(0);
        }

        List<Submission> sent = stream(sim, losesLeader ? 4 : 12);

        assertThat(begun(sent)).isGreaterThanOrEqualTo(sent.size() - 3);
    }

    @Test
    void aShardThatCatchesUpAfterAFaultHoldsUpNobody() {
        Simulation sim = new Simulation(1, 3, 3, null);
        sim.latencyMillis = part -> part.shard() == 0 ? part.batch().count() / 8 : 20;
        sim.killed.add(sim.nodes.getFirst());
        List<Submission> duringFault = stream(sim, 6);
        sim.killed.clear();

        for (int second = 0; second < 8; second++) {
            assertThat(begun(stream(sim, 1))).isGreaterThanOrEqualTo(7);
        }
        assertThat(done(duringFault)).isPositive();
    }

    @Test
    void shardsThatAnswerLateButTakeAllDoNotHoldEachOtherUp() {
        Simulation sim = new Simulation(1, 3, 3, null);
        sim.latencyMillis = part -> 3000 + 1000 * part.shard();
        List<Submission> sent = new ArrayList<>();
        for (int second = 0; second < 120; second++) {
            sent.add(sim.send(300));
            sim.run(1000);
        }

        assertThat(done(sent)).isGreaterThanOrEqualTo(110);
    }

    @Test
    void noEventExpiresForWaitingOnAnotherShard() {
        Simulation sim = overloadedAtFirstShard(Duration.ofSeconds(6));

        List<Submission> sent = stream(sim, 20);
        sim.await(sent.getLast());

        assertThat(sent).allMatch(one -> one.verdicts.count(Verdict.COUNTED) > STREAM_EVENTS / 2);
    }

    /** It answers about a quarter of its part of a {@link #stream}. */
    private static Simulation overloadedAtFirstShard(Duration deadline) {
        Simulation sim = new Simulation(1, 3, 3, deadline);
        sim.latencyMillis = part -> part.shard() == 0 ? part.batch().count() * 2 / 3 : 20;
        return sim;
    }

    private static List<Submission> stream(Simulation sim, int seconds) {
        List<Submission> sent = new ArrayList<>();
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            sent.add(sim.send(STREAM_EVENTS));
            sim.run(100);
        }
        return sent;
    }

    private static double secondsAhead(List<Submission> stream) {
        return (begun(stream) - done(stream)) / 10.0;
    }

    private static long begun(List<Submission> sent) {
        return sent.stream()
                .filter(one -> one.verdicts.count(Verdict.COUNTED) > 0)
                .count();
    }

    private static long done(List<Submission> sent) {
        return sent.stream().filter(Submission::isDone).count();
    }

    @Test
    void aSlowLeaderIsNotSentItsEventsAgain() {
        sim.latencyMillis = _ -> 5000;

        sim.await(sim.send(1000));

        assertThat(sim.eventsOnTheWire).isEqualTo(1000);
    }

    @Test
    void aShardThatIsAlwaysSlowIsSoonNoLongerAskedWhoLeads() {
        sim.latencyMillis = _ -> 2000;
        sim.await(sim.send(600));
        int before = sim.requests;

        sim.await(sim.send(600));

        assertThat(sim.requests - before).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"3, , 120", "3, 100, ", "48, , 250", "48, 250, "})
    void aBusyClientsOwnHoldingUsesUpNoShortLimit(int nodes, Long deadline, Long stuckAfter) {
        Simulation sim = new Simulation(
                1,
                nodes,
                6,
                deadline == null ? null : Duration.ofMillis(deadline),
                stuckAfter == null ? null : Duration.ofMillis(stuckAfter));
        List<Submission> submissions = new ArrayList<>();
        for (int millis = 0; millis < 3000; millis += 5) {
            submissions.add(sim.send(10));
            sim.run(5);
        }
        submissions.forEach(sim::await);

        assertThat(submissions).allMatch(submission -> submission.result.join().count(Verdict.COUNTED) == 10);
    }

    @Test
    void aStuckShardHoldsUpItsNeighboursOnlyOnce() {
        sim.ledgers.busyShards.add(0);
        sim.latencyMillis = part -> part.shard() == 0 ? 3000 : 20;
        sim.send(600);
        sim.run(3100);
        int before = sim.ledgers.counted.size();

        sim.send(600);
        sim.run(50);

        assertThat(before).isBetween(450, 550);
        assertThat(sim.ledgers.counted.size() - before).isBetween(450, 550);
    }

    @Test
    void aStuckShardKeepsOnlyItsOwnEventsInMemoryAndLosesNone() {
        Simulation sim = new Simulation(1, 9, 18, null);
        sim.ledgers.busyShards.add(0);
        Submission submission = sim.send(60_000);
        long atFirst = sim.heldBytes;
        sim.run(1000);

        assertThat(sim.heldBytes).isBetween(atFirst / 18, atFirst / 5);

        sim.ledgers.busyShards.clear();
        sim.await(submission);
        assertThat(submission.result.join().count(Verdict.COUNTED)).isEqualTo(60_000);
        assertThat(sim.heldBytes).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallerThatTakesRetryDoesNotWaitForAStuckShardAndFindsItAgain(boolean silent) {
        Simulation sim = new Simulation(1, 3, 6, null, Duration.ofSeconds(4));
        if (silent) {
            sim.paused.add(sim.nodes.getFirst());
        } else {
            sim.ledgers.busyShards.addAll(List.of(0, 3));
        }
        assertThat(sim.await(sim.send(600))).isBetween(4000L, 4050L);

        while (sim.now < 30_000) {
            Submission submission = sim.send(600);
            sim.run(50);
            assertThat(sim.await(submission)).isLessThan(silent ? 300 : 100);
            Verdicts verdicts = submission.result.join();
            assertThat(verdicts.count(Verdict.COUNTED))
                    .isBetween(300, 500)
                    .isEqualTo(600 - verdicts.count(Verdict.RETRY));
        }

        sim.paused.clear();
        sim.ledgers.busyShards.clear();
        while (sim.now < 33_000) {
            sim.await(sim.send(600));
        }
        sim.latencyMillis = _ -> 500;
        Submission healed = sim.send(600);
        sim.await(healed);
        assertThat(healed.result.join().count(Verdict.COUNTED)).isEqualTo(600);
        assertThat(sim.heldBytes).isZero();
    }

    @Test
    void atTheDeadlineOnlyUnjudgedEventsGetRetryAndAreNeverSentLater() {
        Simulation sim = new Simulation(1, 3, 6, Duration.ofSeconds(2));
        sim.ledgers.busyShards.add(0);
        Submission submission = sim.send(600);

        assertThat(sim.await(submission)).isBetween(2000L, 2200L);
        sim.run(100);
        sim.ledgers.busyShards.clear();
        sim.await(sim.send(600));

        Verdicts verdicts = submission.result.join();
        assertThat(verdicts.count(Verdict.RETRY)).isPositive().isEqualTo(600 - verdicts.count(Verdict.COUNTED));
        assertThat(sim.ledgers.counted).hasSize(600 + verdicts.count(Verdict.COUNTED));
    }

    @Test
    void aNewFieldIsSentIfTheCallerGaveItAndAskedForIfNot() {
        sim.ledgers.needFields("region", "track");
        EventBuffer given = sim.buffer(false, "track", "mood", "region");
        given.set(0, "e1").set(1, "u").set(2, "t").set(3, "").set(4, "US").add(SOME_TIME);
        given.set(0, "e2").set(1, "u").set(2, "t").add(SOME_TIME);
        EventBuffer neverAsked = sim.buffer(true, "track");
        neverAsked.set(0, "e3").set(1, "u").set(2, "t").add(SOME_TIME);

        Submission first = sim.send(given);
        Submission second = sim.send(neverAsked);
        sim.run(2000);

        assertThat(sim.ledgers.counted).extracting(Counted::key).containsExactly("US/t");
        assertThat(first.result.join().reason(1)).isEqualTo("region is missing");
        assertThat(second.result.join().verdict(0)).isEqualTo(Verdict.RETRY);
    }

    @Test
    void eventsOfTheLargestSizeFitTheirBatches() {
        String[] fields = IntStream.range(0, 64).mapToObj(i -> "f" + i).toArray(String[]::new);
        sim.ledgers.needFields(fields);
        EventBuffer buffer = sim.buffer(false, fields);
        for (int i = 0; i < 30; i++) {
            buffer.columns().forEach(name -> buffer.set(buffer.column(name), "x".repeat(1024)));
            buffer.set(EventBuffer.EVENT_ID, "e" + i).add(SOME_TIME);
        }
        sim.await(sim.send(100)); // learns the new fields

        sim.await(sim.send(buffer));

        assertThat(sim.ledgers.counted).hasSize(30);
    }

    @Test
    void anIdleClientAsksBeforeItRefusesAnEventForAFieldThatWasJustDropped() {
        sim.run(1000);
        sim.ledgers.needFields("region");
        EventBuffer buffer = sim.buffer(false, "region");
        buffer.set(0, "e1").set(1, "u").set(2, "US").add(SOME_TIME);
        buffer.set(0, "e2").set(1, "u").add(SOME_TIME);
        Submission submission = sim.send(buffer);

        sim.await(submission);

        assertThat(submission.result.join().verdict(0)).isEqualTo(Verdict.COUNTED);
        assertThat(submission.result.join().reason(1)).isEqualTo("region is missing");
        assertThat(sim.heldBytes).isZero();
    }

    @Test
    void aDroppedFieldIsNotDemandedForLong() {
        sim.ledgers.needFields("region");
        EventBuffer buffer = sim.buffer(false, "region");
        buffer.set(0, "e1").set(1, "u").set(2, "US").add(SOME_TIME);
        sim.run(61_000);

        sim.await(sim.send(buffer));

        assertThat(sim.ledgers.counted).hasSize(1);
    }
}
