package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.FingerprintTable.NOWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FingerprintTableTest {
    /** Owners a multiple of 256 apart have the same tag, and there are more of them than a small table has lines. */
    @Test
    void ownersWithTheSameWordAreToldApartThroughGrowingAndShrinking() {
        List<Integer> owners =
                IntStream.range(0, 20_000).mapToObj(n -> 768 * n + 7).toList();
        try (PagePool pool = new PagePool()) {
            FingerprintTable table = new FingerprintTable(pool, -1, 1, 0);
            for (int owner : owners) {
                assertThat(table.find(owner, 42)).isEqualTo(NOWHERE);
                table.add(owner, 42, 100);
                for (int other = 0; other < 30; other++) {
                    table.add(owner, 1_000L * owner + other, 0);
                }
            }
            table.expireBefore(1);
            assertThat(table.shrink()).isTrue();

            List<Integer> listed = new ArrayList<>();
            table.forEach((owner, _, _) -> listed.add(owner));
            assertThat(listed.stream().sorted().toList()).isEqualTo(owners);
            assertThat(owners).noneMatch(owner -> table.find(owner, 42) == NOWHERE);
            assertThat(IntStream.range(0, 1 << 16)
                            .map(n -> 256 * n + 7)
                            .filter(owner -> table.find(owner, 42) != NOWHERE))
                    .hasSameSizeAs(owners);
        }
    }
}
