package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.util.List;
import org.junit.jupiter.api.Test;

class CostTest {
    private final CostOptions machines = new CostOptions();

    private Cost cost(int listeners, int eventsEach, int points) {
        return cost(listeners, eventsEach, Parameters.DEFAULT.withCaps(new Caps(points, 8, 0, Repeats.SPACED)));
    }

    private Cost cost(int listeners, int eventsEach, Parameters day) {
        Shape shape = new Shape(listeners, eventsEach, 0.5, 2, 200_000, 2000, 2.5, 0, 0, Shape.Turns.NATURAL);
        Audience audience = Audience.generated(shape, 60_000);
        return Cost.of(audience, Projection.of(audience, List.of(day)).getFirst(), Settings.DEFAULT, machines);
    }

    @Test
    void memoryFollowsCountedEventsUntilLargeCapsBoundIt() {
        long light = cost(1_000_000, 1000, 50).memoryBytes();
        long exact = cost(1_000_000, 1000, 1000).memoryBytes();
        long bounded = cost(1_000_000, 1000, 4000).memoryBytes();

        assertThat(bounded).isBetween(light, exact / 2);
    }

    @Test
    void smallDisksAskForMoreNodes() {
        machines.peak = 1.0;
        Cost ample = cost(40_000_000, 100, 300);
        machines.nodeDiskGib = 32;
        Cost small = cost(40_000_000, 100, 300);

        assertThat(small.nodes()).isGreaterThan(ample.nodes());
        assertThat(small.diskBytes() / small.nodes()).isBetween(28L << 30, 32L << 30);
    }

    @Test
    void coresFollowTheRateThatRealRunsReached() {
        machines.peak = 10 * 45_000.0;
        assertThat(cost(100_000, 30, 120).cores())
                .as("the cores at the best measured rate")
                .isGreaterThanOrEqualTo(10);
    }

    @Test
    void fourRollupsLeaveACoreTheRateOfTheRunThatHadThem() {
        machines.peak = 99.5 * 19_000;
        Parameters day = SettingsToml.parse("""
                caps.points = 120
                rollups = [
                  { key = ["track"], share = 0.1 }, { key = ["region"], share = 0.1 },
                  { key = ["type"], share = 0.1 }, { key = ["track", "type"], share = 0.1 },
                ]
                """).privacy();

        assertThat(cost(100_000, 30, day).cores()).isEqualTo(100);
    }

    @Test
    void nodesFollowWhicheverRunsOutFirst() {
        assertThat(cost(100_000, 30, 120).nodes()).isEqualTo(3);
        machines.peak = 6e6;
        Cost busy = cost(100_000, 30, 120);
        assertThat(busy.nodes() * machines.nodeCores)
                .isGreaterThan(busy.cores())
                .isGreaterThan(12);
        machines.peak = 1.0;
        Cost large = cost(100_000_000, 100, 300);
        assertThat((1L << 30) * large.nodes() * machines.nodeGib).isGreaterThan(3 * large.memoryBytes() / 2);
    }
}
