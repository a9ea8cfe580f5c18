package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FootprintTest {
    private long live;
    private long garbage;
    private final Footprint footprint = new Footprint(1000, () -> live + garbage, () -> garbage = 0);
    private final long start = System.nanoTime();

    @Test
    void garbageIsCollectedOnlyAtTheLimitAndAtMostOnceAMinute() {
        live = 700;
        garbage = 200;
        assertThat(footprint.spareBytes(0, start)).isEqualTo(100);
        garbage = 400;
        assertThat(footprint.spareBytes(0, start)).isEqualTo(300);
        garbage = 400;
        assertThat(footprint.spareBytes(0, start + Duration.ofSeconds(59).toNanos()))
                .isEqualTo(-100);
        assertThat(footprint.spareBytes(0, start + Duration.ofSeconds(60).toNanos()))
                .isEqualTo(300);
    }

    @Test
    void memoryThatIsPromisedCountsAsUsed() {
        live = 700;
        assertThat(footprint.spareBytes(350, start)).isEqualTo(-50);
    }

    @Test
    void memoryOffTheHeapIsSeen() {
        try (HugePages pages = new HugePages(64L * HugePages.BYTES)) {
            pages.memory().fill((byte) 1);
            assertThat(Footprint.anonymousBytes())
                    .isBetween(pages.memory().byteSize(), MemoryShares.THIS_MACHINE.machine());
        }
    }
}
