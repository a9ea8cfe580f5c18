package hushcount.server.ledger.files;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.wire.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class DayLayoutTest {
    private static final long IMAGE_BYTES = 200 << 20;
    private static final Limits ON_A_FULL_NODE = Limits.DEFAULT.withRoomToGrow(0);

    @Test
    void aNodeThatIsFullInTheMorningKeepsTheShortTailsOfMidnight() {
        DayLayout morning = withTailOfHalfItsImageAt(180);
        assertThat(morning.overdueBytes(Limits.DEFAULT)).isZero();
        assertThat(morning.hasMemoryToSpare(Limits.DEFAULT)).isTrue();

        assertThat(morning.hasMemoryToSpare(ON_A_FULL_NODE)).isFalse();
        assertThat(morning.overdueBytes(ON_A_FULL_NODE))
                .isPositive()
                .isEqualTo(withTailOfHalfItsImageAt(1439).overdueBytes(Limits.DEFAULT));
    }

    @Test
    void tailsThatWouldSlowAStartGetACheckpointButHoldUpNoEvents() {
        DayLayout morning = withTailOfHalfItsImageAt(180);
        Limits ofALargeLead = Limits.DEFAULT.withQuickTailShare(0.25);
        assertThat(morning.dueForCheckpoint(Limits.DEFAULT)).isEmpty();

        assertThat(morning.dueForCheckpoint(ofALargeLead)).isPresent();
        assertThat(morning.overdueBytes(ofALargeLead)).isZero();
    }

    @Test
    void howeverMuchANodeLeadsItsTailsAreNoShorterThanAtMidnight() {
        assertThat(withTailOfHalfItsImageAt(180)
                        .longestTail(HashRange.ALL, IMAGE_BYTES, Limits.DEFAULT.withQuickTailShare(0.01)))
                .isEqualTo(withTailOfHalfItsImageAt(1439).longestTail(HashRange.ALL, IMAGE_BYTES, Limits.DEFAULT));
    }

    private static DayLayout withTailOfHalfItsImageAt(int minute) {
        var image = new SlotFiles.Image(
                new StoredFile(StoredFile.Kind.IMAGE, 1, IMAGE_BYTES, 0, 0),
                HashRange.ALL,
                new Pace(minute, minute / 2.0));
        return new DayLayout(
                Calibration.of(Parameters.DEFAULT.withCaps(new Caps(16_000, 3, 0))),
                0,
                List.of(),
                List.of(new SlotFiles(HashRange.ALL, image, List.of(), 0, IMAGE_BYTES / 2, 1)));
    }
}
