package hushcount.server.counter.serve;

import static hushcount.server.counter.serve.ShardDays.MIDNIGHT;
import static hushcount.server.counter.serve.ShardDays.PLAN;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Tree;
import hushcount.privacy.noise.Publisher;
import hushcount.privacy.noise.Salts;
import hushcount.server.counter.Reference;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.view.Salting;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BurstOfCandidatesTest {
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
