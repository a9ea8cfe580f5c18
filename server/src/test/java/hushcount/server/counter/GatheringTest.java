package hushcount.server.counter;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.counter.Pulls.Arrival;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.feed.DeltaFeed.DeadEnd;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final int MINUTE = CounterCluster.MIDNIGHT + 7;
    private static final long START = Minutes.startMillis(MINUTE);
    private static final Arrival USUAL = rows(MINUTE, 100, false);

    @Test
    void rowsInTheMiddleOfAMinuteWaitForTheNextRound() {
        assertThat(waitAfterRound(START + 20_000, 100, USUAL)).isEqualTo(ofMillis(150));
        assertThat(waitAfterRound(START + 20_000, 250, USUAL)).isZero();
    }

    @Test
    void nothingWaitsNearTheEndOrAfterTheClockWentBack() {
        assertThat(waitAfterRound(START + 57_000, 100, USUAL)).isZero();
        assertThat(waitAfterRound(START + 20_000, -5_000, USUAL)).isZero();
    }

    @Test
    void aSealABacklogOrADeadEndTakesTheOthersWithIt() {
        assertThat(List.of(
                        rows(MINUTE, 100, true),
                        rows(MINUTE - 1, 100, false),
                        rows(MINUTE, DeltaFeed.ENOUGH_BYTES, false),
                        new Arrival(USUAL.from(), new BitSet(), DeadEnd.TRIMMED, DeltaFeed.ENOUGH_BYTES)))
                .allSatisfy(urgent -> assertThat(waitAfterRound(START + 20_000, 100, USUAL, urgent))
                        .isZero());
    }

    private static Duration waitAfterRound(long roundMillis, long laterMillis, Arrival... waiting) {
        Gathering gathering = new Gathering();
        gathering.took(List.of(USUAL), roundMillis);
        return gathering.left(List.of(waiting), roundMillis + laterMillis);
    }

    private static Arrival rows(int minute, int bytes, boolean seals) {
        Cursor next = new Cursor(1, 1, 1, seals ? minute : minute - 1);
        Slice slice = new Slice(0, new byte[bytes], 0, bytes);
        return new Arrival(
                Cursor.first(1, minute), new BitSet(), new Deltas(List.of(slice), next, null), DeltaFeed.ENOUGH_BYTES);
    }
}
