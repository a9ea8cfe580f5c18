package hushcount.server.control.release;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.rpc.RpcHandler;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ViewPatch;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Lateness;
import hushcount.server.view.Day;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FirstMinutesTest implements Peers {
    private static final int DAY = Minutes.day(FIRST_MINUTE);
    private static final Day OF_SECOND_RELEASE = new Day(
            new DayPlan(
                    DAY,
                    Calibration.of(Parameters.DEFAULT.withVersions(new RuleVersions(2, 2))),
                    new DaySecret("0".repeat(64))),
            Lateness.of(Duration.ZERO),
            Duration.ZERO,
            false,
            null);

    private final PaperCluster cluster = new PaperCluster(3, 0);
    private int answers;

    @Test
    void theMorningBeforeASuccessorBeganIsFoundInTheArchives() {
        ControllerState abandoned = Calendar.abandon(
                cluster.state, DAY, cluster.state.topology().roster().nodes());
        Schedule old = abandoned.schedule();
        Day asUpgraded = OF_SECOND_RELEASE.closedWith(new Publication(FIRST_MINUTE, List.of(1L)));
        cluster.state = abandoned.with(old.withDays(Minutes.firstOf(DAY - 1), List.of(asUpgraded)));
        assertThat(standing(FIRST_MINUTE - 1)).isInstanceOf(View.Published.class);

        FirstMinutes firstMinutes = new FirstMinutes(this);
        for (int second = 0; second < 60; second++) {
            firstMinutes.correct(cluster.state, second * 1000L).ifPresent(cluster::commit);
        }

        assertThat(standing(FIRST_MINUTE - 1)).isEqualTo(View.Unreadable.ABANDONED);
        assertThat(standing(FIRST_MINUTE)).isInstanceOf(View.Published.class);
        assertThat(answers).isOne();
        Day found = cluster.state.schedule().day(DAY).orElseThrow();
        assertThat(Json.read(Json.write(new ClosedDay(found)), ClosedDay.class)
                        .day()
                        .firstReadMinute())
                .isEqualTo(Minutes.firstOf(DAY));
    }

    @Test
    void anOlderLogLeavesTheSameDaysWhereverItsReplayBegins() {
        View before = viewOf(new Schedule(1, FIRST_MINUTE, 0, List.of(OF_SECOND_RELEASE)));
        int restored = Minutes.firstOf(DAY - 1);
        ViewPatch restore = new ViewPatch(
                before.version(),
                before.version() + 1,
                null,
                new Schedule(2, restored, 0, List.of()),
                null,
                before.progress());
        View saved = viewOf(new Schedule(2, restored, 0, List.of(OF_SECOND_RELEASE)));

        assertThat(before.schedule().days().getFirst().firstReadMinute()).isEqualTo(FIRST_MINUTE);
        assertThat(saved.schedule().days().getFirst().firstReadMinute()).isEqualTo(Minutes.firstOf(DAY));
        assertThat(restore.applyTo(before).schedule()).isEqualTo(saved.schedule());
    }

    @Test
    void aRestoreAfterTheUpgradeLeavesALateDayAsItWasRead() {
        View before = viewOf(new Schedule(1, FIRST_MINUTE, 0, List.of(OF_SECOND_RELEASE)));
        Schedule old = before.schedule();
        ViewPatch restore = ViewPatch.between(before, viewOf(old.withDays(Minutes.firstOf(DAY - 1), old.days())));

        assertThat(restore.applyTo(before).schedule().days()).isEqualTo(old.days());
    }

    private View viewOf(Schedule schedule) {
        return new View(schedule.version(), cluster.state.topology(), schedule, cluster.state.progress());
    }

    private View.Standing standing(int minute) {
        return cluster.state.view().standing(minute);
    }

    @Override
    public String self() {
        return "n1";
    }

    /** Only the last holder has the archive. */
    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        if (!node.equals(
                cluster.state.topology().counters().getFirst().holders().getLast())) {
            return CompletableFuture.failedFuture(new IOException());
        }
        answers++;
        return CompletableFuture.completedFuture(Json.write(FIRST_MINUTE));
    }

    @Override
    public void register(int method, RpcHandler handler) {}
}
