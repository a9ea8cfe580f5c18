package hushcount.cli.replay;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.admin.Status;
import hushcount.server.view.NodeMemory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class StandstillTest {
    private static final String DISK = "n1" + Status.DISK_IS_FULL;

    @Test
    void aNodeThatStandsStillForLackOfRoomEndsTheCommand() {
        assertThatThrownBy(() -> watch(_ -> status(0, DISK))).hasMessageContaining("the disk of /scratch");
        assertThatThrownBy(() -> watch(_ -> status(0, "n1: " + NodeMemory.IS_FULL)))
                .hasMessageContaining("memory");
    }

    @Test
    void oneThatGetsOnOrRegainsRoomDoesNot() {
        assertThatCode(() -> watch(look -> status(look / 5, DISK))).doesNotThrowAnyException();
        assertThatCode(() -> watch(look -> status(0, look % 5 == 0 ? "none" : DISK)))
                .doesNotThrowAnyException();
    }

    private static void watch(IntFunction<Status> statusAt) {
        Standstill standstill = new Standstill(Path.of("/scratch"));
        for (int look = 0; look < 100; look++) {
            standstill.check(statusAt.apply(look));
        }
    }

    private static Status status(int minute, String problem) {
        Instant clock = Instant.ofEpochSecond(60L * minute);
        return new Status("c", "n1", clock, null, 0, null, null, List.of(), 0, 0, null, List.of(problem), null, null);
    }
}
