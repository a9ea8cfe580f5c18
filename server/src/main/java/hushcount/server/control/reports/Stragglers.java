package hushcount.server.control.reports;

import hushcount.server.admin.NodeReport;
import hushcount.server.admin.NodeReport.CounterCopy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The counter copies that report no trouble, and yet save none of the releases. Times are milliseconds on any steady clock. */
public final class Stragglers {
    /** A copy that fetches a peer's checkpoint needs the ledgers' rows to stay until it has loaded that. */
    public static final long PATIENCE_MILLIS = Duration.ofMinutes(5).toMillis();

    private record Lag(int durableMinute, long sinceMillis) {}

    private final Map<String, Map<Integer, Lag>> byNode = new HashMap<>();

    void hear(NodeReport report, long nowMillis) {
        Map<Integer, Lag> before = byNode.getOrDefault(report.node(), Map.of());
        Map<Integer, Lag> lags = new HashMap<>();
        for (CounterCopy copy : report.counters()) {
            if (copy.durableMinute() < copy.firstMinute() - 1) {
                Lag known = before.get(copy.shard());
                lags.put(
                        copy.shard(),
                        known != null && known.durableMinute() == copy.durableMinute()
                                ? known
                                : new Lag(copy.durableMinute(), nowMillis));
            }
        }
        byNode.put(report.node(), lags);
    }

    boolean includes(String node, int counterShard, long nowMillis) {
        Lag lag = byNode.getOrDefault(node, Map.of()).get(counterShard);
        return lag != null && nowMillis - lag.sinceMillis() > PATIENCE_MILLIS;
    }
}
