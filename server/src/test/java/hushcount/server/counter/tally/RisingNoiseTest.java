package hushcount.server.counter.tally;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Parameters;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.noise.Salts;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.journal.Trail;
import hushcount.server.identity.Genesis.HashKey;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.shuffle.outbox.TagRow;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RisingNoiseTest {
    @Test
    void theNoiseRisesWithTheFirstLedgerThatSaysSoWhateverThePlanSays(@TempDir Path root) {
        Plan plan = Plan.of(new Reference(20_500, CapChooser.firstDay(Parameters.DEFAULT)).plan);
        KeyHasher hasher = new KeyHasher(new HashKey(3, 4));
        Pages.Lease pages = new Pages(root, 64 << 20).lease();
        try (KeyTable table = new KeyTable(pages, 0)) {
            Candidates candidates = new Candidates(plan, Salts.NONE, hasher, table.entries(), pages, 0);
            OpenMinute open = new OpenMinute(plan, Salts.NONE, hasher, table, candidates, 0);
            for (int[] factorsOfLedgers : new int[][] {{1, 1, 1}, {1, 8, 1}, {8, 8, 1}, {250, 8, 1}, {1, 1, 1}}) {
                open.add(
                        IntStream.of(factorsOfLedgers)
                                .mapToObj(RisingNoiseTest::seal)
                                .toList(),
                        Trail.none());
                var _ = open.close(section -> section);
            }
            assertThat(open.salts().rises()).containsExactly(new Rise(1, 8), new Rise(3, 250));
        }
    }

    private static Slice seal(int factor) {
        byte[] row = TagRow.seal(Cursor.first(1, 0), 1, 0, 0, 7, factor).body();
        return new Slice(0, row, 0, row.length);
    }
}
