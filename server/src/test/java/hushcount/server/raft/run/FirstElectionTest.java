package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.peer.Peers;
import hushcount.server.raft.ReplicaStatus.Role;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.link.GroupLink;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The election that follows when all members start. Only a runs, and the test speaks for the others. */
class FirstElectionTest {
    private final AtomicInteger votesAsked = new AtomicInteger();
    private TestGroup group;

    @BeforeEach
    void create(@TempDir Path root) {
        group = new TestGroup(Rig.ratis(root), "a", "b", "c");
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void theFirstInLineStandsWithoutItsTimerOnceTheOthersHavePassedAGate() {
        group.tuning = new Tuning(Duration.ofHours(1), TestGroup.TUNING.leastLogBytes(), Duration.ZERO);
        answerAs("b", "c");
        group.start("a");
        group.await("a's gate", () -> group.status("a").role().compareTo(Role.GATED) > 0);
        group.stop("a");
        assertThat(votesAsked).as("votes asked of new members").hasValue(0);

        group.start("a");

        group.await("a to stand", () -> votesAsked.get() > 0);
    }

    @Test
    void aTimerThatRanOutBehindTheGateCostsNoTerm() throws InterruptedException {
        group.start("a");
        group.awaitRole("a", Role.GATED);
        group.assertNoLeader();
        answerAs("b", "c");

        group.await("a to stand", () -> votesAsked.get() > 0);
        assertThat(group.status("a").term()).isZero();
    }

    /** They have come as far as a, and never vote. */
    private void answerAs(String... nodes) {
        for (String node : nodes) {
            Peers peers = group.network.join(node);
            var link = new GroupLink(peers, group.id, group.tuning);
            peers.register(GroupLink.Method.VOTE.number, _ -> {
                votesAsked.incrementAndGet();
                return CompletableFuture.failedFuture(new IOException("no vote"));
            });
            peers.register(
                    GroupLink.Method.STANDING.number,
                    _ -> link.standing("a", 0, group.tuning.patience())
                            .thenApply(standing -> standing.orElseThrow().encode()));
        }
    }
}
