package hushcount.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.Eventually;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandshakeTest {
    private final ThreadPoolExecutor threads = Handshake.newThreads(1);
    private final CompletableFuture<Void> free = new CompletableFuture<>();
    private final List<String> served = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        free.complete(null);
        threads.shutdown();
    }

    @Test
    void ourOwnAndBegunHandshakesGoFirstAndThenTheNewestCaller() throws IOException {
        Handshake begun = new Handshake(true, threads);
        begun.compute(() -> true);
        occupyTheThread();
        var _ = queue(new Handshake(true, threads), "old caller");
        var _ = queue(begun, "begun");
        var _ = queue(new Handshake(true, threads), "new caller");
        var _ = queue(new Handshake(false, threads), "our own");

        free.complete(null);

        Eventually.await("every step", () -> served.size() == 4);
        assertThat(served).containsExactly("begun", "our own", "new caller", "old caller");
    }

    @Test
    void anAbandonedHandshakeLeavesTheQueueAndCostsNothingMore() {
        occupyTheThread();
        Handshake handshake = new Handshake(true, threads);
        FutureTask<Boolean> waiting = queue(handshake, "abandoned");

        handshake.abandon();

        assertThatThrownBy(waiting::get).hasCauseInstanceOf(ClosedChannelException.class);
        assertThatThrownBy(() -> handshake.compute(() -> true)).isInstanceOf(ClosedChannelException.class);
        assertThat(threads.getQueue()).isEmpty();
        assertThat(served).isEmpty();
    }

    private void occupyTheThread() {
        CompletableFuture<Void> occupied = new CompletableFuture<>();
        Thread.startVirtualThread(new FutureTask<>(() -> new Handshake(false, threads).compute(() -> {
            occupied.complete(null);
            return free.join();
        })));
        occupied.join();
    }

    private FutureTask<Boolean> queue(Handshake handshake, String name) {
        int before = threads.getQueue().size();
        FutureTask<Boolean> step = new FutureTask<>(() -> handshake.compute(() -> served.add(name)));
        Thread.startVirtualThread(step);
        Eventually.await("a place in the queue", () -> threads.getQueue().size() > before);
        return step;
    }
}
