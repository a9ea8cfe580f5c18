package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.EventBatch;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DoubtsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 300, 20_000})
    void everyRepeatInAPassIsDoubtedAndFewOthersAre(int eventsInBatch) {
        var random = new SplittableRandom(eventsInBatch);
        var doubts = new Doubts(3 * eventsInBatch, List.of());
        var block = new EventColumns(256);
        boolean[] isRepeat = new boolean[3 * eventsInBatch];
        Set<Integer> sent = new HashSet<>();
        for (int first = 0; first < isRepeat.length; first += eventsInBatch) {
            var batch = new EventBatch.Writer(List.of());
            for (int event = first; event < first + eventsInBatch; event++) {
                int identity = random.nextInt(isRepeat.length);
                isRepeat[event] = !sent.add(identity);
                batch.add(bitsOf(-1 - identity / 8), 0, bitsOf(identity), 0);
            }
            for (EventBatch.Cursor cursor = batch.finish().cursor(); cursor.fill(block, HashRange.ALL); ) {
                doubts.noteIds(block, first);
            }
        }

        int mistakes = 0;
        for (int event = 0; event < isRepeat.length; event++) {
            assertThat(doubts.mayBeRepeat(event) || !isRepeat[event]).isTrue();
            assertThat(doubts.isSurelyNew(event)).isNotEqualTo(doubts.mayBeRepeat(event));
            mistakes += doubts.mayBeRepeat(event) && !isRepeat[event] ? 1 : 0;
        }
        assertThat(mistakes).isLessThanOrEqualTo(isRepeat.length / 100);
    }

    @Test
    void aFiltersSuspectAndADayThatCameLaterAreNotCleared() {
        var doubts = new Doubts(2, List.of(new DaySlots(7)));
        doubts.noteInFilter(1);

        assertThat(List.of(doubts.isSurelyNew(0), doubts.isSurelyNew(1))).containsExactly(true, false);
        assertThat(List.of(doubts.hasScreened(7), doubts.hasScreened(8))).containsExactly(true, false);
    }

    private static long bitsOf(long seed) {
        return new SplittableRandom(seed).nextLong();
    }
}
