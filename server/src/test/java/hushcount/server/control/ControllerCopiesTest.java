package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.Directories;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerCopiesTest {
    private final PaperCluster cluster = new PaperCluster(3, 0);
    private final Roster first = cluster.state.topology().roster();
    private ControllerCopies copies;

    @TempDir
    Path folder;

    @BeforeEach
    void holdACopy() throws IOException {
        NodeDirectory node = new NodeDirectory(folder);
        Files.createFile(Directories.create(node.data().resolve("raft/0")).resolve("secrets"));
        copies = new ControllerCopies(node, () -> cluster.state.view());
    }

    @Test
    void afterAnOrdinaryMoveTheCopyGoesAtOnce() throws IOException {
        copies.setAside(first.version());
        assertThat(keepsItUnder(first)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void afterARescueItGoesOnlyIfTheSurvivorLacksNoDay(int daysBehind) throws IOException {
        Roster rescued = first.withVersion(first.version() + (1L << 31));
        copies.setAside(rescued.version());
        assertThat(keepsItUnder(rescued)).isTrue();
        cluster.commit(Calendar.rescue(cluster.state, rescued));
        assertThat(keepsItUnder(rescued)).isTrue();

        Instant now = PaperCluster.START.plus(Duration.ofDays(daysBehind));
        cluster.report((_, _) -> List.of());
        cluster.order(new AdminRequest.AbandonDay(LocalDate.ofInstant(now, ZoneOffset.UTC)), now.toEpochMilli(), true);
        assertThat(keepsItUnder(rescued)).isEqualTo(daysBehind > 0);
    }

    private boolean keepsItUnder(Roster roster) throws IOException {
        copies.review(roster.version());
        return Directories.filesUnder(folder).stream().anyMatch(file -> file.endsWith("secrets"));
    }
}
