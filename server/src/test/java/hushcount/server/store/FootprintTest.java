package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FootprintTest {
    private static final long START = 5;

    private long live;
    private long garbage;
    private final Footprint footprint = new Footprint(1000, () -> live + garbage, () -> garbage = 0, START);

    @Test
    void garbageIsCollectedOnlyAtTheLimitAndAtMostOnceAMinute() {
        live = 700;
        garbage = 200;
        assertThat(footprint.spareBytes(0, START)).isEqualTo(100);
        garbage = 400;
        assertThat(footprint.spareBytes(0, START)).isEqualTo(300);
        garbage = 400;
        assertThat(footprint.spareBytes(0, START + Duration.ofSeconds(59).toNanos()))
                .isEqualTo(-100);
        assertThat(footprint.spareBytes(0, START + Duration.ofSeconds(60).toNanos()))
                .isEqualTo(300);
    }

    @Test
    void garbageMakesRoomForWhatWaitsBelowTheLimit() {
        live = 500;
        garbage = 200;
        footprint.makeRoom(START);
        assertThat(footprint.spareBytes(0, START)).isEqualTo(500);
        garbage = 200;
        footprint.makeRoom(START + Duration.ofSeconds(14).toNanos());
        assertThat(garbage).isEqualTo(200);
        footprint.makeRoom(START + Duration.ofSeconds(15).toNanos());
        assertThat(garbage).isZero();
    }

    @Test
    void memoryThatIsPromisedCountsAsUsed() {
        live = 700;
        assertThat(footprint.spareBytes(350, START)).isEqualTo(-50);
    }

    @Test
    void memoryOffTheHeapIsSeen() {
        try (HugePages pages = new HugePages(64L * HugePages.BYTES)) {
            pages.memory().fill((byte) 1);
            assertThat(Environment.SYSTEM.residentBytes())
                    .isBetween(pages.memory().byteSize(), Environment.SYSTEM.memoryBytes());
        }
    }
}
