package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.view.Incident;
import hushcount.server.view.Progress;
import hushcount.server.view.Publication;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The cluster begins at 23:00, and publishes nothing. Minutes count from then, so midnight is minute 60. */
class OutagesTest {
    private PaperCluster cluster;
    private Outages outages;

    private void start(Lateness lateness) {
        cluster = new PaperCluster(3, 0, Settings.DEFAULT.withLateness(lateness));
        cluster.useRealClock();
        outages = new Outages();
    }

    private static long millisAt(int minute) {
        return Minutes.startMillis(PaperCluster.FIRST_MINUTE + minute);
    }

    private static Incident incident(int first, int last) {
        return new Incident(PaperCluster.FIRST_MINUTE + first, PaperCluster.FIRST_MINUTE + last, Map.of());
    }

    private void lookAt(int minute, boolean isLed) {
        cluster.freeze(millisAt(minute));
        cluster.restarted = !isLed;
        cluster.report((_, _) -> List.of());
        outages.mark(cluster.state, cluster.nodeReports, OptionalLong.of(millisAt(minute)))
                .ifPresent(cluster::commit);
    }

    private void run(int first, int last, boolean isLed) {
        for (int minute = first; minute <= last; minute++) {
            lookAt(minute, isLed);
        }
    }

    private List<Incident> incidents() {
        return cluster.state.schedule().incidents();
    }

    @Test
    void aClusterThatComesBackAfterMidnightMarksTheEveningAlone() {
        start(Lateness.DAY);

        lookAt(180, false);
        run(181, 245, true);

        assertThat(incidents()).containsExactly(incident(0, 59));
    }

    @Test
    void releasesThatAreWithheldWhileTheShardsHaveLeadersMarkNothing() {
        start(Lateness.DAY);

        run(0, 200, true);

        assertThat(incidents()).isEmpty();
    }

    @Test
    void anOutageWhoseBacklogStillCountsIsMarkedOnlyUntilThatIsSent() {
        start(Lateness.DAY);

        run(0, 70, true);
        run(71, 600, false);
        run(601, 770, true);
        assertThat(incidents()).containsExactly(incident(70, 601));

        run(771, 780, true);
        assertThat(incidents()).isEmpty();
    }

    @Test
    void aSecondOutageKeepsTheMarkOnTheFirstOnesBacklog() {
        for (boolean newLeader : List.of(false, true)) {
            start(Lateness.DAY);
            run(0, 70, true);
            run(71, 300, false);
            run(301, 302, true);
            outages = newLeader ? new Outages() : outages;
            run(303, 310, false);

            run(311, 600, true);

            assertThat(incidents()).contains(incident(70, 301));
        }
    }

    @Test
    void aHaltIsAnOutageAndAnIncidentThatIsRemovedStaysAway() {
        start(Lateness.DAY);
        run(0, 30, true);
        cluster.commit(cluster.state.with(cluster.state.progress().with(Progress.Hold.UNVOUCHED)));
        run(31, 150, true);
        cluster.commit(cluster.state.with(cluster.state.progress().without(Progress.Hold.UNVOUCHED)));

        run(151, 200, true);
        assertThat(incidents()).containsExactly(incident(30, 59));

        cluster.order(new AdminRequest.RemoveIncident(incident(30, 59)));
        run(201, 210, true);
        assertThat(incidents()).isEmpty();
    }

    @Test
    void aLeaderThatWasPausedOrSuspendedMarksThatTime() {
        start(Lateness.DAY);
        run(0, 30, true);

        run(180, 240, true);

        assertThat(incidents()).containsExactly(incident(30, 59));
    }

    @Test
    void aMinuteThatIsAgreedWhileItsShardIsDownIsMarkedOnceAndAlone() {
        start(Lateness.of(Duration.ofMinutes(30)));
        cluster.state = cluster.state.with(
                cluster.state.progress().withAgreed(new Publication(PaperCluster.FIRST_MINUTE, List.of(0L))));

        run(100, 200, false);

        assertThat(incidents()).containsExactly(incident(0, 0));
    }

    @Test
    void aTestClockThatSkipsHoursMarksNothing() {
        cluster = new PaperCluster(3, 0);
        outages = new Outages();

        lookAt(180, true);

        assertThat(incidents()).isEmpty();
    }

    @Test
    void everyMinuteThatIsLateWhenAnOutageEndsIsMarkedAndNoMinuteBeforeIt() {
        Random random = new Random(2001);
        int withLoss = 0;
        for (int trial = 0; trial < 60; trial++) {
            Lateness lateness =
                    random.nextBoolean() ? Lateness.DAY : Lateness.of(Duration.ofMinutes(random.nextInt(2, 120)));
            start(lateness);
            int lastUp = random.nextInt(90);
            int back = lastUp + random.nextInt(1, 200);
            boolean newLeader = random.nextBoolean();

            run(0, lastUp, true);
            outages = newLeader ? new Outages() : outages;
            lookAt(back, false);
            lookAt(back, true);

            long horizon = millisAt(back) - lateness.at(millisAt(back)).toMillis();
            for (int minute = lastUp; millisAt(minute) < horizon; minute++) {
                int lost = PaperCluster.FIRST_MINUTE + minute;
                assertThat(incidents()).anyMatch(incident -> incident.overlaps(lost, lost));
            }
            withLoss += millisAt(lastUp) < horizon ? 1 : 0;
            assertThat(incidents())
                    .allMatch(
                            incident -> incident.firstMinute() >= PaperCluster.FIRST_MINUTE + (newLeader ? 0 : lastUp));
        }
        assertThat(withLoss).isGreaterThan(15);
    }
}
