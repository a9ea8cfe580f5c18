package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.formats.Minutes;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HorizonTest implements Clock {
    /** Midnight plus the lateness. */
    private static final long DUE = Minutes.startMillis(Minutes.firstOf(DAY + 1) + 60);

    private long steadyMillis;
    private long wallMillis = DUE - 1000;
    private OptionalLong agreed = OptionalLong.of(wallMillis);
    private final Horizon horizon = new Horizon(this, _ -> agreed);
    private View view;

    @BeforeEach
    void takeAView(@TempDir Path root) throws IOException {
        try (BareLedgers ledgers = new BareLedgers(root, List.of())) {
            view = ledgers.current();
        }
    }

    @Test
    void aLoneNodeEndsTheDayOnceBothOfItsClocksSaySo() {
        assertThat(firstKeptDay()).isEqualTo(DAY);
        agreed = OptionalLong.empty();
        steadyMillis += 999;
        wallMillis = DUE + Duration.ofDays(9).toMillis();
        assertThat(firstKeptDay()).isEqualTo(DAY);
        steadyMillis += 1;
        assertThat(firstKeptDay()).isEqualTo(DAY + 1);
        wallMillis = DUE - 1;
        assertThat(firstKeptDay()).isEqualTo(DAY);
    }

    @Test
    void aNodeThatHasHeardNoOtherClockEndsNoDay() {
        agreed = OptionalLong.empty();
        wallMillis = DUE + 1;
        assertThat(firstKeptDay()).isZero();
    }

    @Test
    void aGroupOfOneVouchesForNoTime() {
        wallMillis = DUE + 1;
        agreed = OptionalLong.of(wallMillis);
        assertThat(horizon.firstKeptDay(view, List.of("a"))).isZero();
    }

    private int firstKeptDay() {
        return horizon.firstKeptDay(view, List.of("a", "b", "c"));
    }

    @Override
    public long nanoTime() {
        return steadyMillis * 1_000_000;
    }

    @Override
    public long currentTimeMillis() {
        return wallMillis;
    }
}
