package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Caps;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.wire.EventBatch;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A shard's only copy, which has counted one event. Its log and disk go on only when a test runs them. */
abstract class LoneLeader implements Request.Reply {
    static final long T0 = Minutes.startMillis(NOON);
    static final Event FIRST = new Event(1, 1, T0, "x");

    private final Deque<byte[]> proposed = new ArrayDeque<>();
    final List<Verdicts> answers = new ArrayList<>();
    SimulatedCopy leader;

    @BeforeEach
    void countOneEvent(@TempDir Path directory) throws IOException {
        leader = new SimulatedCopy(
                directory, Fixtures.origin(NOON, 0), (_, _, entry) -> proposed.add(entry), new SplittableRandom(1));
        submit(T0, Fixtures.batch(FIRST));
        run(true);
    }

    @AfterEach
    void close() {
        leader.close();
    }

    void submit(long timeMillis, EventBatch... batches) {
        var rules = List.of(Fixtures.rules(DAY, new Caps(100, 2, 0)));
        leader.judging.submit(new Request(rules, timeMillis, 0, List.of(batches), this));
    }

    void run(boolean diskAnswers) {
        while (!proposed.isEmpty() || !leader.mailbox.isEmpty() || (diskAnswers && !leader.reads.isEmpty())) {
            if (!proposed.isEmpty()) {
                assertThat(leader.apply(proposed.removeFirst())).isPresent();
            } else {
                (leader.mailbox.isEmpty() ? leader.reads.removeFirst() : leader.mailbox.removeFirst()).run();
            }
        }
    }

    @Override
    public void committed(List<Verdicts> verdicts, long judgedMillis) {
        answers.addAll(verdicts);
    }

    @Override
    public void failed() {
        throw new AssertionError("no proposal was lost");
    }
}
