package hushcount.server.control.witness;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.settings.SettingsToml;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartCheckTest {
    private static final int MINUTE = PaperCluster.FIRST_MINUTE;

    private final PaperCluster cluster =
            new PaperCluster(1, 0, SettingsToml.parse("store.url = 's3://counts?region=north'"));
    private final CompletableFuture<Integer> mark = new CompletableFuture<>();
    private final StartCheck check = new StartCheck(Environment.SYSTEM, _ -> mark);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void itPassesOnceTheStoreKnowsOfNoLaterRelease(int forgottenMinutes) {
        publish();
        assertThat(hasPassed()).isFalse();
        assertThat(mark.complete(MINUTE + forgottenMinutes)).isTrue();
        assertThat(hasPassed()).isEqualTo(forgottenMinutes == 0);
    }

    @Test
    void aSilentStoreHoldsItUpOnlyUntilTheNextRelease() {
        publish();
        assertThat(hasPassed()).isFalse();
        publish();
        assertThat(hasPassed()).isTrue();
    }

    private boolean hasPassed() {
        return check.hasPassedAt(cluster.state.view());
    }

    private void publish() {
        cluster.report((_, shard) -> List.of(new Agreement.Claim(shard, 0, 0)));
        assertThat(cluster.publish()).isTrue();
    }
}
