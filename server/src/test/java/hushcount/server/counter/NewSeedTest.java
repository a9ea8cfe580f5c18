package hushcount.server.counter;

import static hushcount.server.counter.CounterCluster.DAY;
import static hushcount.server.counter.CounterCluster.MIDNIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Parameters;
import hushcount.server.view.Publication;
import hushcount.server.view.Salting;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewSeedTest {
    private static final Salting.Draw DRAW = new Salting.Draw(MIDNIGHT + 2, 77);
    private static final int LAST = MIDNIGHT + 40;

    private enum Drawn {
        NEVER,
        BEFORE_ITS_MINUTES_CLOSE,
        AFTER_THEY_HAVE_CLOSED
    }

    @TempDir
    Path root;

    /** The digests cover the counts, the listings and the seeds. */
    @Test
    void minutesThatClosedUnderAnOldSeedCloseAgainAsIfItHadNeverBeen() {
        assertThat(lastRelease(Drawn.AFTER_THEY_HAVE_CLOSED))
                .isEqualTo(lastRelease(Drawn.BEFORE_ITS_MINUTES_CLOSE))
                .isNotEqualTo(lastRelease(Drawn.NEVER));
    }

    private Publication lastRelease(Drawn drawn) {
        try (var cluster = new CounterCluster(root.resolve(drawn.name()), 7, Parameters.DEFAULT, MIDNIGHT, "n1")) {
            cluster.playThrough(DRAW.firstMinute() - 1);
            if (drawn == Drawn.BEFORE_ITS_MINUTES_CLOSE) {
                cluster.draw(DRAW);
            }
            cluster.play(40);
            cluster.ledgers.seal(LAST, 0);
            if (drawn == Drawn.AFTER_THEY_HAVE_CLOSED) {
                cluster.drawOnceClosed(DRAW, LAST);
            }
            cluster.publishThrough(LAST);
            cluster.awaitWhole();
            return cluster.current().newestOf(DAY).orElseThrow().proof();
        }
    }
}
