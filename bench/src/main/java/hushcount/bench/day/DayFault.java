package hushcount.bench.day;

import hushcount.bench.faults.machine.Firewall;
import hushcount.cli.api.Deadline;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The faults of a day on a local cluster. The first two spare the first node, which the conductor asks. */
enum DayFault {
    /** The last node is gone for good, with its disk. */
    DESTROY(12),
    /** The second node's zone reaches nothing outside it for a while, and nothing reaches it. */
    CUT(15),
    /** All nodes are killed at once, and start again. Their unsynced writes survive. */
    BLACKOUT(21);

    final int hour;

    DayFault(int hour) {
        this.hour = hour;
    }

    void prepare(LocalCluster cluster) throws IOException {
        if (this == CUT) {
            new Firewall().close(); // Fails now, and not at its hour, if calls cannot be dropped here.
            for (LocalNode node : cutZone(cluster)) {
                node.stop();
                node.startUnder(Firewall.marking(node));
                cluster.awaitSettled();
            }
        }
    }

    void strike(LocalCluster cluster, Duration cutLength) throws IOException {
        switch (this) {
            case DESTROY -> {
                LocalNode victim = cluster.nodes().getLast();
                victim.kill();
                Directories.deleteTree(victim.directory().data());
            }
            case CUT -> {
                try (Firewall firewall = new Firewall()) {
                    firewall.cutOff(cutZone(cluster));
                    Deadline.sleep(cutLength);
                }
            }
            case BLACKOUT -> {
                List<LocalNode> running =
                        cluster.nodes().stream().filter(LocalNode::isAlive).toList();
                running.forEach(node -> node.process().destroyForcibly());
                running.forEach(LocalNode::kill);
                running.forEach(LocalNode::start);
            }
        }
    }

    private static List<LocalNode> cutZone(LocalCluster cluster) {
        String zone = cluster.nodes().get(1).address().zone();
        return cluster.nodes().stream()
                .filter(node -> node.address().zone().equals(zone))
                .toList();
    }
}
