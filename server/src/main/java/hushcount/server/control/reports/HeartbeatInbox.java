package hushcount.server.control.reports;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The newest heartbeat of each node, until the leader's thread takes it. One that was overtaken is dropped. */
public final class HeartbeatInbox {
    private record Stamp(long run, long serial) {}

    private final Map<String, Stamp> newest = new HashMap<>();
    private final Map<String, Heartbeat> waiting = new TreeMap<>();

    public synchronized void add(Heartbeat heartbeat) {
        String node = heartbeat.report().node();
        Stamp last = newest.get(node);
        if (last == null || last.run() != heartbeat.run() || last.serial() <= heartbeat.serial()) {
            newest.put(node, new Stamp(heartbeat.run(), heartbeat.serial()));
            waiting.put(node, heartbeat);
        }
    }

    public synchronized List<Heartbeat> takeAll() {
        List<Heartbeat> taken = List.copyOf(waiting.values());
        waiting.clear();
        return taken;
    }
}
