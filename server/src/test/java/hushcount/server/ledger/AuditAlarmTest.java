package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.FailedAudit;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditAlarmTest {
    @Test
    void theFirstFailureOfTheNewestHistoryOutlastsTheProcess(@TempDir Path directory) {
        AuditAlarm alarm = new AuditAlarm(directory);
        assertThat(alarm.raised()).isNull();
        FailedAudit first = new FailedAudit(2_880, 5, "over the caps");

        alarm.raise(new FailedAudit(1_440, 1, "of a day that was abandoned"));
        alarm.raise(first);
        alarm.raise(new FailedAudit(2_880, 6, "found later"));
        alarm.save();

        assertThat(new AuditAlarm(directory).raised()).isEqualTo(first);
    }
}
