package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.DayRuns;
import hushcount.server.admin.PriceCheck;
import hushcount.server.admin.Trouble;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.Day;
import hushcount.server.view.Schedule;
import hushcount.server.view.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PriceCopiesTest {
    private final PaperCluster cluster = new PaperCluster(4, 0);
    private final Day closed = cluster.yesterdayWithPrices("table");
    private final Set<String> lacking = new HashSet<>();
    private boolean checksAreFresh = true;

    @BeforeEach
    void closeADayWithPrices() {
        Schedule old = cluster.state.schedule();
        cluster.commit(cluster.state.with(old.withDays(
                old.firstMinute(),
                Stream.concat(Stream.of(closed), old.days().stream()).toList())));
        cluster.settle();
        Topology beforeTheDrain = cluster.state.topology();
        cluster.priceChecks = node -> new PriceCheck(
                PriceCheck.holdersIn(checksAreFresh ? cluster.state.topology() : beforeTheDrain),
                lacking.contains(node) ? DayRuns.of(List.of(closed.number())) : DayRuns.NONE);
    }

    @Test
    void aDrainWaitsUntilTheOthersHaveReadTheirTablesAgain() {
        checksAreFresh = false;
        cluster.order(new AdminRequest.Drain("n1"));
        assertThat(staysOnceSettled()).isTrue();

        checksAreFresh = true;
        assertThat(staysOnceSettled()).isFalse();
    }

    @Test
    void aDrainWaitsUntilMostOfTheControllerHasEachTable() {
        lacking.addAll(List.of("n2", "n3"));
        cluster.order(new AdminRequest.Drain("n1"));
        assertThat(staysOnceSettled()).isTrue();

        lacking.remove("n3");
        assertThat(staysOnceSettled()).isFalse();
    }

    @Test
    void aDeadNodeThatMayHaveTheLastTableIsNamedAndStaysUntilItIsGivenUp() {
        lacking.addAll(List.of("n2", "n3", "n4"));
        cluster.down.add("n1");
        cluster.waitUntilGone();
        cluster.order(new AdminRequest.Drain("n1"));
        assertThat(staysOnceSettled()).isTrue();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.startsWith("2026-03-04: no node that is up has the day's prices"));

        cluster.order(new AdminRequest.GiveUp("n1"));
        assertThat(staysOnceSettled()).isFalse();
    }

    @Test
    void aLostTableIsATroubleUntilItIsGivenUpAndCountsAgainOnceItIsFound() {
        lacking.addAll(List.of("n1", "n2", "n3", "n4"));
        assertThat(troubleOnceSettled().kind()).isEqualTo(Trouble.Kind.LOST_RELEASES);
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(troubleOnceSettled().kind()).isEqualTo(Trouble.Kind.NONE);

        lacking.remove("n1");
        assertThat(troubleOnceSettled().kind()).isEqualTo(Trouble.Kind.NONE);
        lacking.add("n1");
        assertThat(troubleOnceSettled().kind()).isEqualTo(Trouble.Kind.LOST_RELEASES);
    }

    @Test
    void aTableThatASilentNodeMayHaveIsNotGivenUp() {
        lacking.addAll(List.of("n2", "n3", "n4"));
        cluster.down.add("n1");
        cluster.waitUntilGone();
        assertThat(troubleOnceSettled().nodes()).containsExactly("n1");
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(troubleOnceSettled().kind()).isEqualTo(Trouble.Kind.LOST_RELEASES);
    }

    private Trouble troubleOnceSettled() {
        cluster.settle();
        new PriceCopies(cluster.state, cluster.nodeReports).takeBackFound().ifPresent(cluster::commit);
        return (Trouble) new Administration(cluster.state, cluster.nodeReports, 0, false, (_, _) -> Optional.empty())
                .decide(new AdminRequest.ShowTrouble())
                .answer();
    }

    private boolean staysOnceSettled() {
        cluster.settle();
        return cluster.state.topology().roster().node("n1").isPresent();
    }
}
