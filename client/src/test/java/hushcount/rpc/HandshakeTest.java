package hushcount.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Urgency;
import hushcount.rpc.HandshakeQueue.Stage;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandshakeTest {
    private final List<Runnable> turns = new ArrayList<>();
    private final HandshakeQueue queue = new HandshakeQueue(turns::add);
    private final List<String> served = new ArrayList<>();

    @Test
    void begunOnesGoFirstAndThenOursAndTheCallersTakeTurnsNewestFirst() {
        add(Stage.BEGUN, "begun 1");
        List.of("caller 1", "caller 2", "caller 3", "caller 4").forEach(name -> add(Stage.ANSWERING, name));
        List.of("ours 1", "ours 2").forEach(name -> add(Stage.DIALLING, name));
        add(Stage.BEGUN, "begun 2");

        turns.forEach(Runnable::run);

        assertThat(served)
                .containsExactly(
                        "begun 1", "begun 2", "ours 2", "caller 4", "ours 1", "caller 3", "caller 2", "caller 1");
    }

    @Test
    void aRemovedStepCostsNothing() {
        Runnable removed = () -> served.add("removed");
        add(Stage.ANSWERING, "kept");
        queue.add(Stage.ANSWERING, removed);

        queue.remove(removed);
        turns.forEach(Runnable::run);

        assertThat(served).containsExactly("kept");
    }

    @Test
    void aFewHandshakesRankWithTheVerdictsAndAStormDoesNot() {
        add(Stage.DIALLING, "one");
        assertThat(queue.urgency()).isEqualTo(Urgency.VERDICT);

        IntStream.range(0, 50).forEach(_ -> add(Stage.ANSWERING, "another"));
        assertThat(queue.urgency()).isEqualTo(Urgency.BULK);
    }

    @Test
    void abandoningEndsTheWaitForAStepAndRefusesFurtherOnes() {
        Handshake handshake = new Handshake(HandshakeQueue.SHARED, true);
        CompletableFuture<Void> end = new CompletableFuture<>();

        assertThatThrownBy(() -> handshake.compute(() -> {
                    handshake.abandon();
                    return end.join();
                }))
                .isInstanceOf(ClosedChannelException.class);
        end.complete(null);

        assertThatThrownBy(() -> handshake.compute(() -> true)).isInstanceOf(ClosedChannelException.class);
    }

    private void add(Stage stage, String name) {
        queue.add(stage, () -> served.add(name));
    }
}
