package hushcount.privacy.admission;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RollupRule;
import hushcount.privacy.Timetable;
import hushcount.privacy.Tree;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hourly and daily rollups are charged by their own trees. The norm is computed from the tree's definition. */
class TimetableChargesTest {
    private static final int POINTS = 300;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"HOURLY, EXACT", "HOURLY, SPACED", "HOURLY, SQUARED", "DAILY, EXACT", "DAILY, SPACED", "DAILY, SQUARED"
    })
    void noListenerPassesTheNormAndSomeComeClose(Publishing publishing, Repeats repeats) {
        KeySpec rollup = new KeySpec(
                List.of("artist"),
                0.1,
                new RollupCaps(POINTS, 12, repeats),
                new RollupRule(List.of(), Map.of(), publishing));
        Admission admission = new Admission(
                Calibration.of(Parameters.DEFAULT.tryRollups(List.of(rollup)).orElseThrow()));

        double most = IntStream.range(0, 2000)
                .mapToDouble(_ -> squaredNormOfADay(admission, Timetable.of(publishing)))
                .max()
                .orElseThrow();

        assertThat(most).isBetween(0.99 * POINTS, POINTS + 1e-9);
    }

    /** Plays lie anywhere from a minute to hours apart, and some come before the one that was judged last. */
    private double squaredNormOfADay(Admission admission, Timetable timetable) {
        List<PlayHistory> keys =
                Stream.generate(PlayHistory::new).limit(random.nextInt(3, 20)).toList();
        admission.capStates[1] = 0;
        int longestGap = random.nextInt(1, 40);
        for (int event = 0, now = random.nextInt(600); event < 200; event++, now += random.nextInt(longestGap)) {
            int minute = Math.min(Tree.MINUTES - 1, now + random.nextInt(5));
            PlayHistory plays = keys.get(random.nextInt(keys.size()));
            admission.setPlays(1, plays, minute, 0);
            if (admission.countOn(1 << 1, minute, 0) != 0) {
                plays.add(minute);
            }
        }
        return keys.stream().mapToDouble(plays -> squaredNorm(plays, timetable)).sum();
    }

    private static double squaredNorm(PlayHistory plays, Timetable timetable) {
        int levels = timetable.shares().size();
        double sum = timetable.shares().getFirst() * plays.plays() * plays.plays();
        for (int level = 1; level < levels; level++) {
            int half = 1 << (levels - 1 - level);
            int[] differences = new int[1 << level];
            for (int play = 0; play < plays.plays(); play++) {
                int halves = timetable.leafOf(plays.minute(play)) / half;
                differences[halves / 2] += halves % 2 == 0 ? 1 : -1;
            }
            sum += timetable.shares().get(level)
                    * IntStream.of(differences).map(each -> each * each).sum();
        }
        return sum;
    }
}
