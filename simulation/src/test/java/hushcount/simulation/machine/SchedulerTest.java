package hushcount.simulation.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SchedulerTest {
    @Test
    void aScriptGoesOnOnceARealThreadLetsGoOfItsMonitor() {
        Object monitor = new Object();
        CompletableFuture<Boolean> held = new CompletableFuture<>();
        CompletableFuture<Boolean> idle = new CompletableFuture<>();
        Thread.ofPlatform().daemon().start(() -> {
            synchronized (monitor) {
                held.complete(true);
                idle.join();
            }
        });
        held.join();
        Scheduler scheduler = new Scheduler(0, Instant.EPOCH);
        scheduler.whenIdle(() -> idle.complete(true));

        boolean waited = scheduler.run(new SimulatedProcess(scheduler, new Machine("machine", 1, 1)), () -> {
            synchronized (monitor) {
                return idle.isDone();
            }
        });
        assertThat(waited).isTrue();
    }
}
