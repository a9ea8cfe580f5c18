package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.server.settings.Lateness;
import hushcount.server.view.Day;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeletedPiecesTest {
    @Test
    void aLogWithAHoleIsNotContinued() throws IOException {
        DayPlan plan = new DayPlan(20_000, Calibration.of(Parameters.DEFAULT), DaySecret.generate(new SecureRandom()));
        StoredDay stored = new StoredDay(
                new MemoryBucket(), new Day(plan, Lateness.of(Duration.ZERO), Duration.ZERO, false, null));
        StoredFile log = new StoredFile(7, "id", false, StoredFile.PIECE_BYTES + 100, "n1");
        stored.upload(log.pieces(), MemorySegment.ofArray(new byte[(int) log.bytes()]));
        assertThat(stored.stillHas(log)).isTrue();

        stored.delete(log.pieces().getFirst());

        assertThat(stored.stillHas(log)).isFalse();
    }
}
