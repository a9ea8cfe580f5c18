package hushcount.server.raft.log;

import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Shows how far a running node's logs are, which none of its interfaces does. */
public final class LogsOnDisk {
    private LogsOnDisk() {}

    /** By group. */
    public static Map<String, Long> lastIndexes(Path data) {
        Path raft = data.resolve("raft");
        Map<String, Long> last = new HashMap<>();
        try {
            for (Path file : Directories.filesUnder(raft)) {
                String group = raft.relativize(file).getName(0).toString();
                for (LogSegment segment : LogSegment.named(file).stream().toList()) {
                    segment.read((entry, _, _) -> last.merge(group, entry.getIndex(), Math::max));
                }
            }
        } catch (IOException renamedMeanwhile) {
            return lastIndexes(data);
        }
        return last;
    }
}
