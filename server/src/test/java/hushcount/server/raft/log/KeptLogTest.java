package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.Tuning;
import org.junit.jupiter.api.Test;

class KeptLogTest {
    private static final long GIB = 1L << 30;
    private static final long DISK_BYTES = 32 * GIB;
    private static final int REPLICAS = 24;

    @Test
    void theLogsKeptForAbsentMembersGiveWayAsTheFilesFillTheDisk() {
        long logBytes = 0;
        for (long fileBytes = GIB; fileBytes <= 28 * GIB; fileBytes += GIB / 64) {
            var limit = new LogLimit(
                    fileBytes / REPLICAS, Tuning.forDisk(DISK_BYTES).leastLogBytes(), 1);
            logBytes = REPLICAS * limit.keptForAbsentMembers(DISK_BYTES - fileBytes - logBytes);

            assertThat(DISK_BYTES - fileBytes - logBytes).isGreaterThan(3 * GIB);
            if (fileBytes < DISK_BYTES / 2) {
                assertThat(logBytes).isGreaterThan(fileBytes / 5);
            }
        }
    }
}
