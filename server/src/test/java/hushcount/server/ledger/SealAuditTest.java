package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.env.Environment;
import hushcount.fixtures.KnownBug;
import hushcount.server.ledger.files.History;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.slot.AuditException;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealAuditTest {
    private static final History HISTORY = new History(1, 400, 6_000);

    private ShardFiles files;

    @BeforeEach
    void fillTheShard(@TempDir Path directory) throws IOException {
        files = ShardFiles.empty(Environment.SYSTEM, directory.resolve("shard"), HashRange.ALL, History.TINY);
        HISTORY.feed(files, DAY, 0, HISTORY.size());
    }

    @AfterEach
    void close() {
        files.close();
    }

    @Test
    void aMinuteWaitsOnlyForTheEffectsThatCanCountInIt() throws IOException {
        SealAudit audit = new SealAudit(files, Long.MAX_VALUE);
        assertThat(audit.catchUp(NOON, NOON)).isFalse();
        assertThat(audit.firstUnauditedMinute(NOON)).isEqualTo(NOON);

        assertThat(audit.catchUp(NOON, NOON + 1)).isTrue();
        audit.noteEffects(DAY + 1, NOON + 1);
        audit.noteEffects(DAY, NOON + 2);

        assertThat(audit.firstUnauditedMinute(NOON)).isEqualTo(NOON + 2);
        assertThat(audit.catchUp(NOON, NOON + 2)).isFalse();
    }

    @Test
    void aMinuteWithABreachIsNeverFreed() {
        HISTORY.append(files, DAY, 0, 1);
        SealAudit audit = new SealAudit(files, Long.MAX_VALUE);

        assertThatExceptionOfType(AuditException.class).isThrownBy(() -> audit.catchUp(NOON, NOON + 1));
        assertThat(audit.firstUnauditedMinute(NOON)).isEqualTo(NOON);
    }

    @Test
    @KnownBug(ids = "N201", shownBy = "the first minute that is held back")
    void norIsItOnADayThatHasOutgrownTheLimit() {
        HISTORY.append(files, DAY, 0, 1);
        SealAudit audit = new SealAudit(files, 1);

        var _ = catchThrowable(() -> audit.catchUp(NOON, NOON + 1));

        assertThat(audit.firstUnauditedMinute(NOON))
                .as("the first minute that is held back")
                .isEqualTo(NOON);
    }
}
