package hushcount.env;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class EnvironmentTest {
    private static final Duration MOMENT = Duration.ofMillis(5);
    private static final Duration AGES = Duration.ofHours(1);

    private final Environment env = Environment.SYSTEM;

    @Test
    void aSignalRaisedBeforehandEndsOneWait() throws InterruptedException {
        Signal signal = new Signal(env);
        signal.raise();
        signal.raise();
        assertThat(signal.await(AGES)).isTrue();
        assertThat(signal.await(MOMENT)).isFalse();
    }

    @Test
    void anInterruptEndsASleep() {
        env.schedule(MOMENT, Thread.currentThread()::interrupt);
        assertThatThrownBy(() -> env.sleep(AGES)).isInstanceOf(InterruptedException.class);
    }

    @Test
    void aWaitThatRunsOutLeavesTheFutureOpen() throws Exception {
        CompletableFuture<String> future = new CompletableFuture<>();
        assertThatThrownBy(() -> env.await(future, MOMENT)).isInstanceOf(TimeoutException.class);
        env.after(MOMENT).execute(() -> future.complete("late"));
        assertThat(env.await(future, AGES)).isEqualTo("late");
    }

    @Test
    void aLimitFailsTheFutureOrGivesItTheFallback() {
        assertThatThrownBy(env.within(MOMENT, new CompletableFuture<>())::join)
                .hasCauseInstanceOf(TimeoutException.class);
        assertThat(env.within(MOMENT, new CompletableFuture<>(), "none").join()).isEqualTo("none");
    }
}
