package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.Settings;
import hushcount.server.view.Incident;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncidentsTest {
    private static final Incident OUTAGE = new Incident(100, 200, Map.of("region", "DE"));
    private static final long START_MILLIS = PaperCluster.START.toEpochMilli();

    private final PaperCluster cluster = new PaperCluster(3, 0);

    @Test
    void anOrderThatIsRepeatedChangesNothingMore() {
        add(OUTAGE);
        long version = cluster.state.version();
        add(OUTAGE);
        assertThat(cluster.state.version()).isEqualTo(version);
        assertThat(cluster.state.schedule().incidents()).containsExactly(OUTAGE);

        cluster.order(new AdminRequest.RemoveIncident(OUTAGE));
        cluster.order(new AdminRequest.RemoveIncident(OUTAGE));
        assertThat(cluster.state.schedule().incidents()).isEmpty();
    }

    @Test
    void aMisspeltFieldABackwardTimeAndOneTooManyAreRefused() {
        assertThatThrownBy(() -> add(new Incident(1, 2, Map.of("regoin", "DE"))))
                .hasMessageContaining("region, track");
        assertThatThrownBy(() -> add(new Incident(2, 1, Map.of()))).hasMessageContaining("must end after");
        cluster.commit(new Incidents(cluster.state)
                .restore(
                        IntStream.range(0, Incidents.MOST)
                                .mapToObj(minute -> new Incident(minute, minute, Map.of()))
                                .toList(),
                        List.of()));
        assertThatThrownBy(() -> add(OUTAGE)).hasMessageContaining("500 incidents");
    }

    @Test
    void anIncidentOutlastsItsDays() {
        add(OUTAGE);
        cluster.commit(
                cluster.state.with(cluster.state.schedule().retainingFrom(Minutes.day(PaperCluster.FIRST_MINUTE))));
        Incident later = new Incident(PaperCluster.FIRST_MINUTE, PaperCluster.FIRST_MINUTE, Map.of());
        add(later);
        assertThat(cluster.state.schedule().incidents()).containsExactly(OUTAGE, later);
        cluster.commit(new Incidents(cluster.state).restore(List.of(OUTAGE), List.of()));
        assertThat(cluster.state.schedule().incidents()).containsExactly(OUTAGE, later);
    }

    /** The clock either runs or stands still, as a test cluster's does. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void afterARollbackAndRestoresInAnyOrderTheLastOrderAboutEachIncidentHolds(int secondsBetweenOrders) {
        ControllerState first = cluster.state;
        Genesis genesis = Genesis.create(first.topology().roster().nodes(), Settings.DEFAULT, List.of(), 0L);
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<ControllerState> history = new ArrayList<>(List.of(first));
            for (int step = 0; step < 12; step++) {
                Incidents orders = new Incidents(history.getLast());
                Incident incident = new Incident(random.nextInt(3), 9, Map.of());
                Administration.Decision decision =
                        random.nextBoolean() ? orders.add(incident) : orders.remove(incident);
                Instant time = PaperCluster.START.plusSeconds((long) step * secondsBetweenOrders);
                if (decision.action() != null) {
                    history.add(decision.next().withAction(new AuditEntry(time, "root", decision.action())));
                }
            }
            List<Incident> ordered = history.getLast().schedule().incidents();
            List<ControllerState> backedUp = new ArrayList<>(List.of(history.getLast()));
            backedUp.add(history.get(random.nextInt(history.size())));
            Collections.shuffle(backedUp, random);
            ControllerState restored = history.get(random.nextInt(history.size()));
            for (ControllerState saved : backedUp) {
                restored = ControllerBackup.of(saved, genesis, START_MILLIS).restoreInto(restored, START_MILLIS, null);
            }
            assertThat(restored.schedule().incidents()).as("seed %d", seed).isEqualTo(ordered);
        }
    }

    @Test
    void aKeyWithoutTheFieldHoldsAllItsValues() {
        assertThat(OUTAGE.touches(List.of("track"), List.of("t"))).isTrue();
        assertThat(OUTAGE.touches(List.of("track", "region"), List.of("DE", "US")))
                .isFalse();
    }

    private void add(Incident incident) {
        cluster.order(new AdminRequest.AddIncident(incident));
    }
}
