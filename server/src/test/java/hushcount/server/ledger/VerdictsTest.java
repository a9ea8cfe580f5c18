package hushcount.server.ledger;

import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.view.Origin;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;

class VerdictsTest extends VerdictContract {
    @TempDir
    Path root;

    @Override
    Shard begin(Origin origin, Consumer<Chunk> outbox) {
        return new LoneMachine(root.resolve("shard"), origin, outbox);
    }
}
