package hushcount.server.ledger;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Urgency;
import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing tends the files here, as on a node whose upkeep gets no processor time. The heap that a copy needs follows its debt. */
class StarvedUpkeepTest {
    private static final int EVENTS_AN_ENTRY = 20_000;
    private static final long NOW = Minutes.startMillis(NOON);

    @TempDir
    Path directory;

    private int sent;

    @Test
    void aCopyWritesItsOwnEffectsOnceTheNodeHoldsTooMany() {
        try (var shard = new LoneMachine(directory, Fixtures.origin(NOON, 0), _ -> {})) {
            shard.hasTooMuchUnwritten = true;
            for (int entry = 0; entry < 10; entry++) {
                send(shard);
                assertThat(shard.machine.unwrittenBytes()).isLessThan(2 << 20);
            }
        }
    }

    @Test
    void aCopyThatNoLeaderSlowsDownForBuildsNoEndlessDebt() {
        try (var shard = new LoneMachine(directory, Fixtures.origin(NOON, 0), _ -> {})) {
            while (shard.machine.diskBytes() == 0) {
                send(shard);
                assertThat(shard.machine.backlog(0).filesPressure()).isLessThan(2.5);
            }
            assertThat(shard.highestPriority.get())
                    .as("the rank in which it kept the other shards from their upkeep")
                    .isEqualTo(Urgency.VERDICT.priority());
        }
    }

    @Test
    void checkpointsWaitWhileTheNodeOpensItsLeadsButRunsDoNot() throws IOException {
        try (var shard = new LoneMachine(directory, Fixtures.origin(NOON, 0), _ -> {})) {
            shard.isBusyWithLeads = true;
            for (int entry = 0; entry < 30; entry++) {
                send(shard);
            }
            while (shard.machine.tendFiles()) {}
            assertThat(shard.machine.unwrittenBytes()).isZero();
            assertThat(shard.machine.backlog(0).overdueBytes()).isPositive();

            shard.isBusyWithLeads = false;
            while (shard.machine.tendFiles()) {}
            assertThat(shard.machine.backlog(0).overdueBytes()).isZero();
        }
    }

    private void send(LoneMachine shard) {
        Event[] events = IntStream.range(sent, sent + EVENTS_AN_ENTRY)
                .mapToObj(number -> new Event(number / 20, number * 0x9e3779b97f4a7c15L, NOW, "t" + number % 20))
                .toArray(Event[]::new);
        sent += EVENTS_AN_ENTRY;
        shard.apply(
                new Entry(List.of(Fixtures.rules(DAY, new Caps(100, 2, 0))), NOW, 0, List.of(Fixtures.batch(events))));
    }
}
