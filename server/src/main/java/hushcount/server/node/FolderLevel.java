package hushcount.server.node;

import hushcount.server.identity.NodeConfig;
import hushcount.server.view.Level;
import hushcount.wire.Program;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's folder at the level that its cluster has ordered. A newer release leaves it as it is until then, so the old one can return. */
final class FolderLevel {
    private static final Logger LOG = LoggerFactory.getLogger(FolderLevel.class);

    private final Path data;
    private final NodeConfig config;
    private final IntConsumer whenMarked;
    private volatile int level;

    /** Claims the folder. {@code whenMarked} is told each level before the node reports it. */
    FolderLevel(Path data, NodeConfig config, IntConsumer whenMarked) throws IOException {
        this.data = data;
        this.config = config;
        this.whenMarked = whenMarked;
        raiseTo(Program.LEVELS.oldest());
    }

    /** Files may be written in this stored format, and in no newer one. */
    int level() {
        return level;
    }

    /** A release that lacks the ordered level leaves its folder alone, and the upgrade waits for it. */
    void follow(Level cluster) throws IOException {
        if (cluster.ordered() > level && cluster.ordered() <= Program.LEVELS.newest()) {
            raiseTo(cluster.ordered());
            LOG.info("{} now has stored format {}, so no earlier release can run on it", data, level);
        }
    }

    private void raiseTo(int least) throws IOException {
        int marked = DataFolder.claim(
                data, config.genesis().clusterId(), config.self().id(), least);
        whenMarked.accept(marked);
        level = marked;
    }
}
