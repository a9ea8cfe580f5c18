package hushcount.server.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.rpc.RpcConnection;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster that has kept ten years of days, each with the counter shards of a thousand nodes. */
class TenYearsTest {
    private static final int DAYS = 3653;
    private static final int SHARDS = 995;
    private static final int TODAY = Minutes.day(PaperCluster.FIRST_MINUTE);

    private final PaperCluster cluster = new PaperCluster(3, 0);

    @BeforeEach
    void addYears() {
        cluster.freeze(PaperCluster.START.toEpochMilli());
        Day today = cluster.state.schedule().day(TODAY).orElseThrow();
        SplittableRandom digests = new SplittableRandom(1);
        SecureRandom secrets = new SecureRandom();
        List<Day> days = new ArrayList<>();
        for (int day = TODAY - DAYS; day < TODAY; day++) {
            days.add(new Day(
                    new DayPlan(day, today.plan().calibration(), DaySecret.generate(secrets)),
                    today.lateness(),
                    today.earliness(),
                    true,
                    new Publication(
                            Minutes.lastOf(day), digests.longs(SHARDS).boxed().toList())));
        }
        days.addAll(cluster.state.schedule().days());
        cluster.state = cluster.state.with(cluster.state.schedule().withDays(Minutes.firstOf(TODAY - DAYS), days));
    }

    @Test
    void aNewNodeGetsEveryDayInHalfOfTheLargestMessage() {
        View view = cluster.state.view();
        byte[] whole = ViewPatch.between(null, view).pack();

        assertThat(whole.length).isLessThan(RpcConnection.MAX_MESSAGE_BYTES / 2);
        assertThat(ViewPatch.unpack(whole).applyTo(null).equals(view))
                .as("the same view")
                .isTrue();
    }

    @Test
    void aMidnightSendsOnlyItsOwnDayAndTheFirstStaysReadable() {
        View before = cluster.state.view();
        cluster.report((_, shard) -> Collections.nCopies(60, new Agreement.Claim(shard, 0, 0)));
        assertThat(cluster.publish()).isTrue();
        byte[] patch = ViewPatch.between(before, cluster.state.view()).pack();
        View after = ViewPatch.unpack(patch).applyTo(before);

        assertThat(patch.length).isLessThan(4096);
        assertThat(after.schedule().day(TODAY).orElseThrow().closing())
                .isEqualTo(cluster.state.progress().published());
        int first = Minutes.firstOf(TODAY - DAYS);
        assertThat(after.standing(first)).isInstanceOf(View.Published.class).isEqualTo(before.standing(first));
    }
}
