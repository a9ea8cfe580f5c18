package hushcount.server.counter.file;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.store.HugePages;
import hushcount.server.store.MappedFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class PagesTest {
    private static final int PAGES = 4 * HugePages.BYTES / Pages.BYTES;
    private static final long SHARD_BYTES = (long) PAGES * Pages.BYTES;

    @TempDir
    Path root;

    @Test
    @EnabledOnOs(OS.LINUX)
    void aShardThatLeavesGivesItsMemoryToTheSystemAndItsPlacesToTheNext() {
        Pages pages = new Pages(root, 1L << 30);
        List<Long> kept = new ArrayList<>();
        List<Long> left = new ArrayList<>();
        try (Pages.Lease staying = pages.lease();
                Pages.Lease arriving = pages.lease()) {
            try (Pages.Lease leaving = pages.lease()) {
                for (int page = 0; page < PAGES; page++) {
                    kept.add(marked(staying.resident()));
                    left.add(marked(leaving.resident()));
                }
                assertThat(pages.residentBytes()).isEqualTo(2 * SHARD_BYTES);
            }
            assertThat(pages.residentBytes()).isEqualTo(SHARD_BYTES);
            assertThat(left)
                    .allMatch(page -> MappedFiles.absentPages(ALL.asSlice(page, Pages.BYTES))
                                    .cardinality()
                            == Pages.BYTES / MappedFiles.PAGE_BYTES);

            assertThat(Stream.generate(arriving::resident).limit(PAGES)).containsExactlyInAnyOrderElementsOf(left);
            assertThat(pages.residentBytes()).isEqualTo(2 * SHARD_BYTES);
            assertThat(kept).allMatch(page -> ALL.get(JAVA_LONG, page) == page);
        }
        assertThat(pages.residentBytes()).isZero();
    }

    @Test
    void aFullNodeHasRoomOnceHalfOfItsShardsHaveLeft() {
        Pages pages = new Pages(root, 48 << 20);
        try (Pages.Lease staying = pages.lease()) {
            try (Pages.Lease leaving = pages.lease()) {
                while (pages.hasRoom()) {
                    staying.resident();
                    leaving.resident();
                }
            }
            assertThat(pages.hasRoom()).isTrue();
        }
        assertThat(pages.residentBytes()).isZero();
    }

    private static long marked(long page) {
        ALL.set(JAVA_LONG, page, page);
        return page;
    }
}
