package hushcount.bench.faults;

import hushcount.bench.faults.machine.Firewall;
import hushcount.bench.faults.machine.Volume;
import hushcount.cli.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** A fault of one node or link that lasts, while the node goes on answering. */
enum Defect {
    HUNG_DISK {
        @Override
        Hold prepare(Fleet fleet, LocalNode victim, LocalNode peer) throws IOException {
            return onVolume(fleet, victim, volume -> volume::hang);
        }
    },
    FAILING_WRITES {
        @Override
        Hold prepare(Fleet fleet, LocalNode victim, LocalNode peer) throws IOException {
            return onVolume(fleet, victim, volume -> meanwhile -> volume.refuseWrites(victim, meanwhile));
        }
    },
    /** The file system fails every read, and every write too. */
    FAILING_READS {
        @Override
        Hold prepare(Fleet fleet, LocalNode victim, LocalNode peer) throws IOException {
            return onVolume(fleet, victim, volume -> meanwhile -> {
                volume.cutPower();
                try {
                    meanwhile.run();
                } finally {
                    victim.kill();
                    volume.remount();
                }
            });
        }
    },
    /** To one other node, both ways. */
    CUT_LINK {
        @Override
        Hold prepare(Fleet fleet, LocalNode victim, LocalNode peer) {
            for (LocalNode end : List.of(victim, peer)) {
                end.stop();
                end.startUnder(Firewall.marking(end));
                fleet.awaitSettled();
            }
            return meanwhile -> {
                try (Firewall firewall = new Firewall()) {
                    firewall.dropCalls(victim, peer);
                    firewall.dropCalls(peer, victim);
                    meanwhile.run();
                }
            };
        }
    },
    /** The other nodes' calls to it are lost, while its own get their answers. */
    DROPPED_DIALS {
        @Override
        Hold prepare(Fleet fleet, LocalNode victim, LocalNode peer) {
            return meanwhile -> {
                try (Firewall firewall = new Firewall()) {
                    firewall.dropCallsTo(victim);
                    meanwhile.run();
                }
            };
        }
    },
    /** A node joins, and its disk hangs once copies are on their way to it. */
    STUCK_NEWCOMER {
        @Override
        Hold prepare(Fleet fleet, LocalNode victim, LocalNode peer) {
            return meanwhile -> {
                LocalNode newcomer = fleet.enrol();
                Volume volume = new Volume(newcomer.directory().data());
                try {
                    newcomer.start();
                    fleet.awaitMove();
                    volume.hang(meanwhile);
                } finally {
                    newcomer.kill();
                    volume.remove();
                }
            };
        }
    };

    interface Hold {
        /** Has the defect last while that runs, and then mends it. It may leave a node stopped. */
        void during(Runnable meanwhile) throws IOException;
    }

    /** Makes a settled cluster ready for the defect, and leaves it settled. The hold must be used once. */
    abstract Hold prepare(Fleet fleet, LocalNode victim, LocalNode peer) throws IOException;

    private static Hold onVolume(Fleet fleet, LocalNode victim, Function<Volume, Hold> fault) throws IOException {
        victim.stop();
        Volume volume = new Volume(victim.directory().data());
        victim.start();
        fleet.awaitSettled();
        return meanwhile -> {
            try {
                fault.apply(volume).during(meanwhile);
            } finally {
                victim.kill();
                volume.remove();
            }
        };
    }
}
