package hushcount.server.counter.serve;

import hushcount.server.counter.tally.History;
import java.util.LinkedHashMap;

/** The most recently scanned releases. Published counts never change, so none is ever stale. */
final class Releases {
    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final long ENTRY_BYTES = 1024;

    private final LinkedHashMap<Name, Release> recent = new LinkedHashMap<>(16, 0.75f, true);
    private long bytes;

    /** The plan's fingerprint stands for the day. */
    private record Name(int shard, long fingerprint, int keyIndex, int minute, int since) {}

    Release get(int shard, History history, Scan scan) {
        Name name =
                new Name(shard, history.plan().fingerprint(), scan.filter().keyIndex(), scan.minute(), scan.since());
        synchronized (this) {
            Release known = recent.get(name);
            if (known != null) {
                return known;
            }
        }
        Release release = new Release(history, scan);
        synchronized (this) {
            if (recent.putIfAbsent(name, release) == null) {
                bytes += ENTRY_BYTES + release.heapBytes();
            }
            while (bytes > MOST_BYTES) {
                bytes -= ENTRY_BYTES + recent.pollFirstEntry().getValue().heapBytes();
            }
        }
        return release;
    }
}
