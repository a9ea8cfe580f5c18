package hushcount.server.ledger.slot;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.ledger.ListenerSize;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Self-set caps trust {@link ListenerSize}, so it must not fall behind a change to the slots' layout. */
class PlannedSizeTest {
    private static final int LISTENERS = 250;

    /** The plan also leaves room for the plays since a checkpoint, of which this slot has none. */
    @ParameterizedTest
    @CsvSource({"120, 90", "2600, 2000"})
    void aDaysPackedSlotTakesMostOfWhatIsPlannedForIt(int points, int events) throws IOException {
        Parameters day = Parameters.DEFAULT.withCaps(new Caps(points, 4, 0));
        SplittableRandom random = new SplittableRandom(1);
        long[] listeners = random.longs(LISTENERS).toArray();
        try (TestShard shard = new TestShard(Calibration.of(day))) {
            for (int event = 0; event < events; event++) {
                int minute = event * Minutes.PER_DAY / events;
                shard.judge(
                        LongStream.of(listeners)
                                .mapToObj(hash -> TestEvent.of(hash, random.nextLong(), random.nextLong(), minute))
                                .toList(),
                        _ -> false,
                        true);
            }

            long planned = LISTENERS * ListenerSize.inMemory(day, events);
            shard.repack(0, 1, (long) LISTENERS * events);
            assertThat((long) shard.image().length).isBetween(planned / 2, planned);
        }
    }
}
