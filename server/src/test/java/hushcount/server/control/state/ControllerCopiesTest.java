package hushcount.server.control.state;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Calendar;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.Directories;
import hushcount.server.view.Roster;
import hushcount.server.view.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void afterARescueItGoesOnlyOnceTheSurvivorLacksNoDay() throws IOException {
        Roster rescued = first.withVersion(first.version() + (1L << 31));
        copies.setAside(rescued.version());
        assertThat(keepsItUnder(rescued)).isTrue();
        cluster.commit(Calendar.rescue(cluster.state, rescued));
        assertThat(keepsItUnder(rescued)).isTrue();

        Instant now = PaperCluster.START.plus(Duration.ofDays(2));
        cluster.report((_, _) -> List.of());
        cluster.order(new AdminRequest.AbandonDay(LocalDate.ofInstant(now, ZoneOffset.UTC)), now.toEpochMilli(), true);
        assertThat(keepsItUnder(rescued)).isTrue();
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(keepsItUnder(rescued)).isTrue();

        Schedule days = cluster.state.schedule();
        cluster.commit(cluster.state.with(days.withPast(days.expired(), IntStream.empty())));
        assertThat(keepsItUnder(rescued)).isFalse();
    }

    private boolean keepsItUnder(Roster roster) throws IOException {
        copies.review(roster.version());
        return Directories.filesUnder(folder).stream().anyMatch(file -> file.endsWith("secrets"));
    }
}
