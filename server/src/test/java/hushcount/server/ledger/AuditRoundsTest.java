package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.server.ledger.files.History;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.slot.AuditException;
import hushcount.server.store.Directories;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard of several slots goes quiet, so that no checkpoint comes to its last effects. */
class AuditRoundsTest {
    private static final History HISTORY = new History(1, 400, 6_000);

    @TempDir
    Path directory;

    private ShardFiles files;
    private AuditRounds rounds;

    @BeforeEach
    void fillTheShard() throws IOException {
        files = ShardFiles.empty(Environment.SYSTEM, directory.resolve("shard"), HashRange.ALL, History.TINY);
        HISTORY.feed(files, DAY, 0, HISTORY.size());
        assertThat(files.slots(DAY)).hasSizeGreaterThan(2);
        rounds = new AuditRounds(files);
        assertThat(rounds.step(NOON, 0)).isFalse();
    }

    @AfterEach
    void close() {
        files.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void aWrongEffectIsFoundInTheNextMinute(int repeatedEffect) {
        appendAgain(repeatedEffect);

        assertThatExceptionOfType(AuditException.class).isThrownBy(() -> finish(NOON + 1, 0));
    }

    @Test
    void aSoundDayIsReadOnceUntilItHasNewEffects() throws IOException {
        finish(NOON + 1, 0);

        assertThat(rounds.firstUnauditedDay()).isGreaterThan(DAY);
        assertThat(rounds.step(Minutes.firstOf(DAY + 1), DAY + 1)).isFalse();
        appendAgain(0);
        assertThat(rounds.firstUnauditedDay()).isEqualTo(DAY);
    }

    @Test
    void aDayThatTheClockErasesIsAuditedThoughTheLogsTimeStandsStill() {
        appendAgain(0);

        assertThatExceptionOfType(AuditException.class).isThrownBy(() -> finish(NOON, DAY + 1));
    }

    @Test
    void filesThatCannotBeReadAreTriedAgainButHoldUpNoErasure() throws IOException {
        Directories.deleteTree(directory.resolve("shard"));

        assertThatIOException().isThrownBy(() -> finish(NOON + 1, 0));
        assertThat(rounds.firstUnauditedDay()).isEqualTo(DAY);
        assertThatIOException().isThrownBy(() -> finish(NOON + 1, DAY + 1));
        assertThat(rounds.firstUnauditedDay()).isGreaterThan(DAY);
    }

    @Test
    void anErasureThatIsDueWaitsForAFewSlotsOnly() throws IOException {
        History large = new History(2, 8_000, 30_000);
        large.feed(files, DAY - 1, 0, large.size());
        rounds.noteEffects(DAY - 1);
        assertThat(files.slots(DAY - 1)).hasSizeGreaterThan(AuditRounds.MOST_OVERDUE_SLOTS);

        // The first step only begins the round.
        for (int step = 0; step <= AuditRounds.MOST_OVERDUE_SLOTS; step++) {
            assertThat(rounds.firstUnauditedDay()).isEqualTo(DAY - 1);
            assertThat(rounds.step(NOON, DAY)).isTrue();
        }
        assertThat(rounds.firstUnauditedDay()).isEqualTo(DAY);
    }

    private void appendAgain(int effect) {
        HISTORY.append(files, DAY, effect, effect + 1);
        rounds.noteEffects(DAY);
    }

    private void finish(int openMinute, int firstKeptDay) throws IOException {
        while (rounds.step(openMinute, firstKeptDay)) {}
    }
}
