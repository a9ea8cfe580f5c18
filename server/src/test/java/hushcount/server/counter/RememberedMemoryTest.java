package hushcount.server.counter;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RememberedMemoryTest {
    private static final long MACHINE = 1 << 30;

    @TempDir
    Path folder;

    private long nowNanos;

    @Test
    void countersThatWereFullAreTakenForFullUntilTheyHaveLoadedAlsoAfterASecondStart() throws IOException {
        start().note(MACHINE / 3, false);
        for (int start = 0; start < 2; start++) {
            RememberedMemory loading = start();
            nowNanos += Duration.ofMinutes(1).toNanos();
            loading.note(MACHINE / 10, true);
            assertThat(loading.expectedBytes()).isBetween(MACHINE / 3, MACHINE / 3 + MACHINE / 100);
        }

        RememberedMemory loaded = start();
        nowNanos += Duration.ofMinutes(1).toNanos();
        loaded.note(0, false);
        assertThat(loaded.expectedBytes()).isZero();
        assertThat(start().expectedBytes()).isZero();
    }

    private RememberedMemory start() {
        Clock clock = new Clock() {
            @Override
            public long nanoTime() {
                return nowNanos;
            }

            @Override
            public long currentTimeMillis() {
                return 0;
            }
        };
        return new RememberedMemory(clock, folder.resolve("memory"), MACHINE);
    }
}
