package hushcount.server.controller;

import hushcount.server.cluster.Progress;
import hushcount.server.cluster.Schedule;
import hushcount.server.cluster.Topology;
import hushcount.server.cluster.View;
import hushcount.server.config.Settings;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All that the controller's log builds up.
 *
 * @param audit the newest operator actions, oldest first
 */
record ControllerState(View view, Policy policy, List<AuditEntry> audit) {
    /**
     * What only the controller needs.
     *
     * @param settings for the days that are not frozen yet
     * @param draining nodes that are to be emptied and then forgotten
     * @param removed nodes that have left or been given up. Their certificates are refused by name, so no new node may have one of these.
     */
    record Policy(Settings settings, int nextLedgerId, List<String> draining, List<String> removed) {
        Policy with(Settings changed) {
            return new Policy(changed, nextLedgerId, draining, removed);
        }

        Policy withNextLedgerId(int id) {
            return new Policy(settings, id, draining, removed);
        }

        Policy withDraining(List<String> nodes) {
            return new Policy(settings, nextLedgerId, nodes, removed);
        }

        Policy withRemoved(List<String> nodes) {
            return new Policy(settings, nextLedgerId, draining, nodes);
        }

        /** Removes the draining nodes that hold nothing any more. */
        Policy withoutDrained(Set<String> holders) {
            return new Policy(
                    settings,
                    nextLedgerId,
                    draining.stream().filter(holders::contains).toList(),
                    Stream.concat(removed.stream(), draining.stream().filter(node -> !holders.contains(node)))
                            .distinct()
                            .toList());
        }
    }

    record AuditEntry(Instant time, String operator, String action) {}

    long version() {
        return view.version();
    }

    Topology topology() {
        return view.topology();
    }

    Schedule schedule() {
        return view.schedule();
    }

    Progress progress() {
        return view.progress();
    }

    ControllerState with(Topology topology) {
        return new ControllerState(new View(version() + 1, topology, schedule(), progress()), policy, audit);
    }

    ControllerState with(Schedule schedule) {
        return new ControllerState(new View(version() + 1, topology(), schedule, progress()), policy, audit);
    }

    ControllerState with(Progress progress) {
        return new ControllerState(new View(version() + 1, topology(), schedule(), progress), policy, audit);
    }

    ControllerState with(Policy changed) {
        return new ControllerState(new View(version() + 1, topology(), schedule(), progress()), changed, audit);
    }

    /** Whether nothing waits for the node to come back. */
    boolean isGivenUp(String node) {
        return policy.removed().contains(node) || topology().roster().node(node).isEmpty();
    }
}
