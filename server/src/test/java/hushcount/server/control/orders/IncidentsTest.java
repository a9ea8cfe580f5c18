package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.view.Incident;
import hushcount.server.view.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IncidentsTest {
    private static final Incident OUTAGE = new Incident(100, 200, Map.of("region", "DE"));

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
                .restore(IntStream.range(0, Incidents.MOST)
                        .mapToObj(minute -> new Incident(minute, minute, Map.of()))
                        .toList()));
        assertThatThrownBy(() -> add(OUTAGE)).hasMessageContaining("500 incidents");
    }

    @Test
    void aKeyWithoutTheFieldHoldsAllItsValues() {
        assertThat(OUTAGE.touches(List.of("track"), List.of("t"))).isTrue();
        assertThat(OUTAGE.touches(List.of("track", "region"), List.of("DE", "US")))
                .isFalse();
    }

    @Test
    void duringAnUpgradeNeitherAnIncidentNorAWholeDaysLatenessIsLogged() {
        cluster.state = cluster.state.withNext(cluster.state.topology().roster().with(Level.at(5)));
        assertThatThrownBy(() -> add(OUTAGE)).hasMessageContaining("finalize");

        cluster.order(new AdminRequest.ApplyConfig(Settings.DEFAULT));
        assertThat(cluster.state.policy().settings().lateness()).isEqualTo(Lateness.of(Duration.ofHours(1)));
        assertThat(Json.MAPPER.writeValueAsString(cluster.state.policy().settings()))
                .contains("\"lateness\":\"PT1H\"");
        assertThat(Json.MAPPER.writeValueAsString(cluster.state.schedule())).doesNotContain("incidents");
    }

    private void add(Incident incident) {
        cluster.order(new AdminRequest.AddIncident(incident));
    }
}
