package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.admin.DayRuns;
import hushcount.server.admin.NodeRelease;
import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import hushcount.server.admin.Space;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.ClockOffset;
import hushcount.server.view.NodeMemory;
import hushcount.server.view.Origin;
import hushcount.server.view.Placement;
import hushcount.server.view.Progress;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import hushcount.server.view.StagedViews;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node with an emptied disk, whose one counter copy lacks its closed days. */
class ReadinessTest extends StagedViews implements Clock {
    private long nanos;
    private long fetchedBytes;
    private boolean loading;
    private boolean controllerCopyWorks = true;
    private DayRuns lackedDays = DayRuns.of(List.of(1));
    private final Readiness readiness =
            new Readiness(this, "n1", this, () -> controllerCopyWorks, this::report, () -> fetchedBytes, () -> loading);

    ReadinessTest() {
        Placement here = Placement.on(List.of("n1"));
        Roster roster = new Roster(1, List.of(new NodeAddress("n1", "host", 7700, "")), here);
        show(new View(
                1,
                new Topology(1, roster, new Origin(1, 0, List.of()), List.of(), List.of(here), List.of()),
                new Schedule(1, 1, 0, List.of()),
                new Progress(null, 1, 0, 0, 0)));
    }

    @Test
    void itIsNotReadyUntilItHasItsDaysHoweverLongFetchingTakes() {
        for (int poll = 0; poll < 10; poll++) {
            fetchedBytes++;
            assertThat(isReadyAfter(Duration.ofSeconds(20))).isFalse();
        }
        lackedDays = DayRuns.NONE;
        assertThat(isReadyAfter(Duration.ZERO)).isTrue();
    }

    @Test
    void aLongLoadFromItsOwnDiskIsNoIdleWait() {
        loading = true;
        assertThat(isReadyAfter(Duration.ZERO)).isFalse();
        assertThat(isReadyAfter(Duration.ofMinutes(5))).isFalse();
        loading = false;
        assertThat(isReadyAfter(Duration.ofSeconds(29))).isFalse();
        assertThat(isReadyAfter(Duration.ofSeconds(2))).isTrue();
    }

    @Test
    void itServesWithoutDaysThatNobodyGivesIt() {
        assertThat(isReadyAfter(Duration.ZERO)).isFalse();
        assertThat(isReadyAfter(Duration.ofSeconds(31))).isTrue();
    }

    @Test
    void noWaitMakesUpForItsCopyOfTheController() {
        controllerCopyWorks = false;
        assertThat(isReadyAfter(Duration.ZERO)).isFalse();
        assertThat(isReadyAfter(Duration.ofMinutes(5))).isFalse();
        controllerCopyWorks = true;
        assertThat(isReadyAfter(Duration.ZERO)).isTrue();
    }

    @Test
    void itIsNotReadyWhileItsViewIsTooOldToLetAnybodyIn() {
        lackedDays = DayRuns.NONE;
        setAge(Duration.ofSeconds(59));
        assertThat(isReadyAfter(Duration.ZERO)).isTrue();
        setAge(Duration.ofSeconds(61));
        assertThat(isReadyAfter(Duration.ZERO)).isFalse();
        setAge(Duration.ZERO);
        assertThat(isReadyAfter(Duration.ZERO)).isTrue();
    }

    private boolean isReadyAfter(Duration time) {
        nanos += time.toNanos();
        return readiness.getAsBoolean();
    }

    private NodeReport report() {
        CounterCopy copy = new CounterCopy(
                0,
                1,
                1,
                List.of(),
                List.of(),
                List.of(),
                0,
                true,
                lackedDays,
                DayRuns.NONE,
                false,
                false,
                false,
                false,
                null);
        return new NodeReport(
                "n1",
                NodeRelease.NEWEST,
                List.of(),
                false,
                false,
                ClockOffset.NONE,
                NodeReport.Machine.SMALL,
                new NodeMemory(1, 1, 0),
                Space.NONE,
                List.of(),
                List.of(),
                NodeReport.ControllerCopy.WORKING,
                List.of(),
                List.of(copy),
                null,
                null,
                null);
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }
}
