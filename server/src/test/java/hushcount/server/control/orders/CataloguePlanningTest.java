package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.control.PaperCluster;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A day is counted with the catalogue of 23:00 on its eve, however long its plan takes. Minutes count from then. */
class CataloguePlanningTest {
    private final PaperCluster cluster = new PaperCluster(3, 0);

    private static long at(int minute) {
        return PaperCluster.START.plus(Duration.ofDays(1).plusMinutes(minute)).toEpochMilli();
    }

    private void store(String file, int minute) {
        cluster.report((_, _) -> List.of());
        cluster.commit(
                new Administration(cluster.state, cluster.nodeReports, at(minute), false, (_, _) -> Optional.empty())
                        .store(new Protocol.NewCatalogue("root", file, null, null, false))
                        .next());
    }

    @BeforeEach
    void storeOneInTime() {
        cluster.freeze(at(-60));
        store("first", -2);
        store("second", -1);
    }

    @Test
    void aChangeWaitsForThePlan() {
        assertThatThrownBy(() -> store("third", 2)).hasMessageContaining(CatalogueStore.BEING_PLANNED);

        cluster.freeze(at(3));
        store("third", 3);

        assertThat(cluster.state.schedule().catalogue().file()).isEqualTo("third");
    }

    @Test
    void unlessThePlanMayNeedIt() {
        store("at the last moment", 50);
        cluster.withoutSharedFiles.addAll(
                cluster.state.topology().roster().controller().members());
        store("in place of a lost one", 2);

        assertThat(cluster.state.schedule().catalogue().file()).isEqualTo("in place of a lost one");
    }
}
