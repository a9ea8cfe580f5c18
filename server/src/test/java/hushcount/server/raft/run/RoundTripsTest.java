package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.view.ManualClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoundTripsTest {
    private final ManualClock clock = new ManualClock();
    private final RoundTrips trips = new RoundTrips(clock, Tuning.forDisk(0));

    /** Holds back the answers to the calls from and to one node. */
    private record Congested(Peers peers, AtomicReference<String> slow, Executor queue, Set<String> offeredTo)
            implements Peers {
        @Override
        public String self() {
            return peers.self();
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
            if (method == PeerMethod.RAFT_TAKE_OVER) {
                offeredTo.add(node);
            }
            CompletableFuture<byte[]> answer = peers.call(lane, node, method, request, timeout);
            return List.of(self(), node).contains(slow.get())
                    ? answer.thenApplyAsync(bytes -> bytes, queue).orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                    : answer;
        }

        @Override
        public void register(int method, RpcHandler handler) {
            peers.register(method, handler);
        }
    }

    @Test
    void aLeaderBehindACongestedLinkHandsOverAndGetsNothingBack(@TempDir Path root) throws InterruptedException {
        Rig ratis = Rig.ratis(root);
        AtomicReference<String> slow = new AtomicReference<>("");
        Set<String> offeredTo = ConcurrentHashMap.newKeySet();
        AtomicInteger slowAnswers = new AtomicInteger();
        Executor queue = answer -> {
            slowAnswers.incrementAndGet();
            ratis.env().after(Duration.ofMillis(600)).execute(answer);
        };
        var rig = new Rig(
                ratis.env(),
                root,
                (disk, peers, copier, tuning) ->
                        ratis.hosts().start(disk, new Congested(peers, slow, queue, offeredTo), copier, tuning));
        try (var group = new TestGroup(rig, "a", "b", "c")) {
            group.tuning = new Tuning(Duration.ofSeconds(1), 256 << 10, Duration.ZERO);
            group.startAll().assertNothingLost();

            slow.set(group.leader());
            group.await(
                    "another leader",
                    () -> group.currentLeader()
                            .filter(node -> !node.equals(slow.get()))
                            .isPresent());
            Replica heir = group.node(group.leader()).replica();
            long term = heir.status().term();
            int answered = slowAnswers.get();
            group.await("the new leader to learn of the link", () -> slowAnswers.get() > answered + 20);
            offeredTo.clear();
            for (int round = 0; round < 2; round++) {
                group.watch(() -> {
                    if (heir.status().term() == term) {
                        heir.transferLeadership(slow.get());
                    }
                });
            }
            assertThat(offeredTo).doesNotContain(slow.get());
            slow.set("");
            group.assertNothingLost();
        }
    }

    @Test
    void aFollowerIsFarAfterSecondsOfSlowAnswersAndUntilAPromptOne() {
        for (int call = 0; call < 5; call++) {
            assertThat(trips.isFar("b", 1)).isFalse();
            long sentNanos = clock.nanoTime();
            clock.advanceMillis(1000);
            trips.answered("b", 1, sentNanos, false);
        }
        assertThat(trips.isFar("b", 1)).isTrue();
        assertThat(trips.isFar("b", 2)).isFalse();

        trips.answered("b", 1, clock.nanoTime(), true);
        assertThat(trips.isFar("b", 1)).isFalse();
    }

    @Test
    void theLateAnswersOfOnePauseBlameNobody() {
        long pausedNanos = clock.nanoTime();
        clock.advanceMillis(8000);
        for (int second = 0; second < 7; second++) {
            trips.answered("b", 1, pausedNanos + Duration.ofSeconds(second).toNanos(), false);
        }
        assertThat(trips.isFar("b", 1)).isFalse();
    }
}
