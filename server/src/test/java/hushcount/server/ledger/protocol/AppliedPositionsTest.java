package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.protocol.AppliedPositions.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class AppliedPositionsTest {
    static LongStream seeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noPositionOfItsOwnHistoryIsLostWhateverItLoadsAndForgets(long seed) {
        Random random = new Random(seed);
        List<Position> history = historyAfter(Position.START, 2000, random);
        AppliedPositions copy = new AppliedPositions();
        for (int next = 0; next < history.size(); next++) {
            if (random.nextInt(300) == 0) {
                next = Math.clamp(next + random.nextInt(-100, 100), 0, history.size() - 1);
                copy.load(history.get(next));
            } else {
                copy.apply(history.get(next));
            }
        }
        assertThat(history).map(copy::find).isSubsetOf(Finding.PASSED, Finding.FORGOTTEN);
        assertThat(copy.find(history.getLast())).isEqualTo(Finding.PASSED);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noPositionAfterAnImagePassesHoweverFarTheCopyHasComeSince(long seed) {
        Random random = new Random(seed);
        Position imaged = historyAfter(Position.START, 20, random).getLast();
        List<Position> lost = historyAfter(imaged, 20, random);
        AppliedPositions copy = new AppliedPositions();
        copy.load(imaged);
        Position reopened = imaged.nextEpoch(random.nextInt());
        copy.apply(reopened);
        historyAfter(reopened, random.nextInt(100), random).forEach(copy::apply);

        assertThat(lost)
                .allSatisfy(position -> assertThat(copy.find(position))
                        .isEqualTo(position.isAfter(copy.newest()) ? Finding.NOT_YET : Finding.LOST));
    }

    private static List<Position> historyAfter(Position start, int entries, Random random) {
        List<Position> history = new ArrayList<>();
        Position last = start;
        while (history.size() < entries) {
            last = last.equals(Position.START) || random.nextInt(5) == 0
                    ? last.nextEpoch(random.nextInt())
                    : last.next();
            history.add(last);
        }
        return history;
    }
}
