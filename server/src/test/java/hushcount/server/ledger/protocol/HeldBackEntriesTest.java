package hushcount.server.ledger.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.Verdict;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeldBackEntriesTest extends LoneLeader {
    private static final int EVENTS = 3000;

    @Test
    void aRoundEndsWithRetryOnceItsEntriesFillTheirHeapAndResendsCountEachEventOnce() {
        leader.mostHeldBackBytes = 10_000;
        Event[] burst = IntStream.range(0, EVENTS)
                .mapToObj(user -> new Event(10 + user, user, T0, "x"))
                .toArray(Event[]::new);

        List<Verdict> verdicts = send(burst);
        assertThat(verdicts).containsOnly(Verdict.COUNTED, Verdict.RETRY);
        int counted = Collections.frequency(verdicts, Verdict.COUNTED);
        while (verdicts.contains(Verdict.RETRY)) {
            verdicts = send(burst);
            assertThat(verdicts).contains(Verdict.COUNTED);
            assertThat(Collections.frequency(verdicts, Verdict.DUPLICATE)).isEqualTo(counted);
            counted += Collections.frequency(verdicts, Verdict.COUNTED);
        }
        assertThat(counted).isEqualTo(EVENTS);
        assertThat(leader.heldBackBytes).isZero();
    }

    private List<Verdict> send(Event[] events) {
        submit(T0, Fixtures.batch(events));
        run(true);
        return IntStream.range(0, events.length)
                .mapToObj(answers.getLast()::verdict)
                .toList();
    }
}
