package hushcount.server.counter.serve;

import static hushcount.server.counter.serve.ShardDays.MIDNIGHT;
import static hushcount.server.counter.serve.ShardDays.PLAN;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Tree;
import hushcount.privacy.noise.Publisher;
import hushcount.privacy.noise.Salts;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.Plan;
import hushcount.server.view.Salting;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CandidatesTest {
    /** Thresholds this low put many bars on each side of the count at which keys stop resting. */
    @Test
    void keysAreListedAsIfEachWereTestedInEveryMinute(@TempDir Path root) {
        Calibration usual = PLAN.calibration();
        var low = new Calibration(usual.parameters(), usual.levelShares(), 4, 4, usual.scales(), usual.floors());
        Plan plan = Plan.of(new DayPlan(ShardDays.DAY, low, PLAN.dayPlan().secret()));
        List<byte[]> keys = IntStream.range(0, 400).mapToObj(Reference::key).toList();
        int step = (int) low.floor(0);
        long[] counts = new long[keys.size()];
        Map<String, Integer> expected = new TreeMap<>();
        Map<String, Integer> found = new TreeMap<>();
        Random random = new Random(1);
        try (DayTally tally = ShardDays.empty(root, plan)) {
            var draws = List.of(new Salting.Draw(MIDNIGHT, 7), new Salting.Draw(MIDNIGHT + 300, 8));
            tally.follow(new Salting(draws, Salting.NONE.custody()));
            for (int minute = 0; minute < 700; minute++) {
                int[] played =
                        random.ints(minute == 0 ? 400 : 3, 0, keys.size()).toArray();
                ShardDays.countOneMinute(
                        tally, IntStream.of(played).mapToObj(keys::get).toList(), step);
                IntStream.of(played).forEach(key -> counts[key] += 2L * step);
                Publisher publisher = plan.publisher(tally.history().salts());
                for (int i = 0; i < keys.size(); i++) {
                    if (publisher.firstListed(keys.get(i), 0, keys.get(i).length, minute, minute, counts[i])
                            == minute) {
                        expected.putIfAbsent(HexFormat.of().formatHex(keys.get(i)), minute);
                    }
                }
            }
            for (Section listings : tally.history().through(Tree.MINUTES, Section.Kind.LISTINGS)) {
                Listings.read(
                        listings,
                        (minute, _, bytes, offset, length) ->
                                found.put(HexFormat.of().formatHex(bytes, offset, offset + length), minute));
            }
        }
        assertThat(found).isEqualTo(expected).hasSizeBetween(keys.size() / 4, keys.size() - 20);
    }

    @Test
    void keysThatReachTheFloorTogetherCostAboutOneValueEachAndNoLaterMinuteMuchMore(@TempDir Path root) {
        List<byte[]> keys = IntStream.range(0, 1024).mapToObj(Reference::key).toList();
        Publisher publisher = PLAN.publisher(Salts.NONE);
        try (DayTally tally = ShardDays.empty(root)) {
            tally.follow(new Salting(List.of(new Salting.Draw(MIDNIGHT, 7)), Salting.NONE.custody()));
            for (int minute = 0; minute < 20; minute++) {
                long before = publisher.gaussiansDrawn();
                ShardDays.countOneMinute(tally, minute == 0 ? keys : List.of(), (int)
                        PLAN.calibration().floor(0));
                assertThat((publisher.gaussiansDrawn() - before) / keys.size())
                        .as("the Gaussians for a key in minute %s", minute)
                        .isLessThan((minute == 0 ? 2L : 3L) * Tree.LEVELS);
            }
        }
    }
}
