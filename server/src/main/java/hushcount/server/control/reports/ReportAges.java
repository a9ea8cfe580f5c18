package hushcount.server.control.reports;

import hushcount.server.identity.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How old the nodes' reports may be. One may have waited at a cell's head or for a busy leader, so it is dated to the arrival
 * of the node's report before it. Times are milliseconds on any steady clock.
 */
public final class ReportAges {
    private record Heard(
            long run, long serial, long atMillis, @Nullable Long madeAfterMillis) {}

    private final Map<String, Heard> newest = new HashMap<>();

    public void hear(Heartbeat heartbeat, long nowMillis) {
        String node = heartbeat.report().node();
        Heard last = newest.get(node);
        if (last == null || last.run() != heartbeat.run()) {
            newest.put(node, new Heard(heartbeat.run(), heartbeat.serial(), nowMillis, null));
        } else if (last.serial() < heartbeat.serial()) {
            newest.put(node, new Heard(heartbeat.run(), heartbeat.serial(), nowMillis, last.atMillis()));
        }
    }

    boolean wasMadeAfter(String node, long millis) {
        Long madeAfterMillis = madeAfterMillis(node);
        return madeAfterMillis != null && madeAfterMillis > millis;
    }

    /** Null until each of the nodes has reported twice. */
    public @Nullable Double oldestSeconds(List<NodeAddress> nodes, long nowMillis) {
        long oldestMillis = nowMillis;
        for (NodeAddress node : nodes) {
            Long madeAfterMillis = madeAfterMillis(node.id());
            if (madeAfterMillis == null) {
                return null;
            }
            oldestMillis = Math.min(oldestMillis, madeAfterMillis);
        }
        return (nowMillis - oldestMillis) / 1000.0;
    }

    private @Nullable Long madeAfterMillis(String node) {
        Heard last = newest.get(node);
        return last == null ? null : last.madeAfterMillis();
    }
}
