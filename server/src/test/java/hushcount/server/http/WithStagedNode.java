package hushcount.server.http;

import hushcount.privacy.Parameters;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fresh node with a few played keys. */
abstract class WithStagedNode {
    static final String HIT = "track=hit&region=US";

    @TempDir
    Path directory;

    StagedNode node;

    @BeforeEach
    void start() throws Exception {
        node = StagedNode.start(directory, StagedNode.WITH_ROLLUP, true);
        node.counters.play(1000, 0, "hit", "US");
        node.counters.play(500, 0, "hit", "DE");
        node.counters.play(100, 0, "b-side", "US");
        node.counters.play(1500, 1, "hit");
    }

    void restart(Parameters parameters, boolean plain) throws Exception {
        node.close();
        node = StagedNode.start(directory, parameters, plain);
    }

    @AfterEach
    void stop() {
        node.close();
    }
}
