package hushcount.server.ledger;

import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.view.Origin;
import hushcount.wire.Verdict;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;

class VerdictsTest extends VerdictContract {
    @TempDir
    Path root;

    /** A leader whose clocks are far behind its log takes the refusal back. */
    @Override
    Verdict verdictOfLateEventOnceTheClockWentBack() {
        return Verdict.RETRY;
    }

    @Override
    Shard begin(Origin origin, Consumer<Chunk> outbox) {
        return new LoneMachine(root.resolve("shard"), origin, outbox);
    }
}
