package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Administration.Decision;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.view.Incident;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditingTest {
    private final PaperCluster cluster = new PaperCluster(3, 0);

    @Test
    void anOfflineOrderIsLoggedOnceAlthoughAnAnswerIsLost(@TempDir Path folder) throws IOException {
        OfflineOrders orders = new OfflineOrders(new NodeDirectory(folder));
        orders.note(PaperCluster.START, "n1", "declare-controller-lost");
        orders.handOver(entry -> {
            cluster.commit(Auditing.add(cluster.state, entry).next());
            return CompletableFuture.failedFuture(new IOException("no answer"));
        });
        assertThat(folder).isNotEmptyDirectory();
        orders.handOver(entry -> {
            assertThat(Auditing.add(cluster.state, entry).next()).isSameAs(cluster.state);
            return CompletableFuture.completedFuture(null);
        });
        orders.handOver(_ -> new CompletableFuture<>());
        assertThat(folder).isEmptyDirectory();
        assertThat(cluster.state.audit())
                .containsExactly(new AuditEntry(PaperCluster.START, "folder of n1", "declare-controller-lost"));
    }

    @Test
    void aFloodOfChangesIsStoppedBeforeItPushesRecentOnesOutButItsTokenCanBeRevoked() {
        cluster.order(new AdminRequest.CreateToken(Token.of("thief", Role.OPERATOR, "stolen")));
        cluster.state = cluster.state.withAudit(IntStream.range(0, Auditing.MOST_RECENT_ENTRIES)
                .mapToObj(index -> new AuditEntry(PaperCluster.START, "thief", "create-token t" + index))
                .toList());
        AdminRequest another = new AdminRequest.CreateToken(Token.of("more", Role.ANALYST, "more"));
        assertThatThrownBy(() -> decide(another, Duration.ofHours(47))).hasMessageContaining("audit log");
        assertThat(decide(new AdminRequest.RevokeToken("thief"), Duration.ZERO).action())
                .isEqualTo("revoke-token thief");
        assertThat(decide(another, Duration.ofDays(2)).action()).startsWith("create-token more");
    }

    @Test
    void aFloodOfLongEntriesIsStoppedWhileABackupStillHasEveryOneAndAllThatMayFollow() {
        AdminRequest another = new AdminRequest.CreateToken(Token.of("more", Role.ANALYST, "more"));
        while (catchThrowable(() -> decide(another, Duration.ZERO)) == null) {
            note(1, "apply-config " + "x".repeat(5000));
        }
        note(7000, "revoke-token " + "x".repeat(64));
        assertThat(Auditing.forBackup(cluster.state.audit()).size())
                .isEqualTo(cluster.state.audit().size());
    }

    @Test
    void incidentsAndRepeatedRetirementsPushNothingOutEither() {
        Incident incident = new Incident(1, 2, Map.of());
        cluster.order(new AdminRequest.AddIncident(incident));
        note(Auditing.MOST_RECENT_ENTRIES, "retire-certificates n1");
        for (AdminRequest order : List.of(
                new AdminRequest.RemoveIncident(incident),
                new AdminRequest.AddIncident(new Incident(3, 4, Map.of())))) {
            assertThatThrownBy(() -> decide(order, Duration.ZERO)).hasMessageContaining("audit log");
        }
        Decision repeat = decide(new AdminRequest.RetireCertificates("n1", PaperCluster.START), Duration.ZERO);
        assertThat(repeat.next().topology().roster().certifiedFrom()).containsKey("n1");
        assertThat(repeat.action()).isNull();
        assertThat(decide(new AdminRequest.RetireCertificates("n2", PaperCluster.START), Duration.ZERO)
                        .action())
                .isEqualTo("retire-certificates n2");
    }

    private void note(int times, String action) {
        cluster.state = cluster.state.withAudit(
                Collections.nCopies(times, new AuditEntry(PaperCluster.START, "t".repeat(64), action)));
    }

    private Decision decide(AdminRequest request, Duration later) {
        long now = PaperCluster.START.plus(later).toEpochMilli();
        return Auditing.decide(
                new Administration(cluster.state, cluster.nodeReports, now, false, (_, _) -> Optional.empty()),
                request);
    }
}
