package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.fixtures.Eventually;
import hushcount.server.control.link.RosterKeeper;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.state.ControllerCopies;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.LogEnd;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.settings.Settings;
import hushcount.server.store.MemoryNetwork;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a node waives the controller's restart gate, and how often it tries to lead. */
class ControllerServiceTest {
    private final List<NodeAddress> nodes = List.of(PaperCluster.node(0, 0), PaperCluster.node(1, 0));
    private final NodeConfig config =
            new NodeConfig(nodes.getFirst(), nodes, false, Genesis.create(nodes, Settings.DEFAULT, List.of(), null));

    @TempDir
    Path directory;

    @Test
    void aSoleMemberWithANodeStillToJoinDoesNot() throws IOException {
        RosterKeeper rosters = rosters(new MemoryNetwork().join("n1"));
        rosters.adoptFromController(new Roster(2, nodes, Placement.on(List.of("n1"))));
        rosters.save();
        assertThat(overridesAtStart()).isZero();
    }

    @Test
    void aSurvivorDoesOnceForEachOrder() throws IOException {
        RosterKeeper.declareControllerLost(config, rosterFile());
        assertThat(overridesAtStart()).isOne();
        assertThat(overridesAtStart()).isZero();
        RosterKeeper.declareControllerLost(config, rosterFile());
        assertThat(overridesAtStart()).isOne();
    }

    @Test
    void aLeaderThatCannotBeginRestsBetweenTriesHoweverOftenItIsWoken() throws IOException {
        RosterKeeper.declareControllerLost(config, rosterFile());
        Peers peers = new MemoryNetwork().join("n1");
        AtomicInteger tries = new AtomicInteger();
        ClusterClock withoutTime = _ -> {
            tries.incrementAndGet();
            return OptionalLong.empty();
        };
        StagedReplica replica = new StagedReplica();
        replica.leads = true;
        long startNanos = System.nanoTime();

        try (var _ = start(peers, replica, withoutTime)) {
            Eventually.await("twenty tries", () -> {
                var _ = peers.call(
                        Peers.Lane.CONTROL, "n1", PeerMethod.REPORT, Protocol.NOTHING, Duration.ofMinutes(1));
                return tries.get() > 20;
            });
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(1900));
    }

    private int overridesAtStart() throws IOException {
        StagedReplica replica = new StagedReplica();
        try (var _ = start(new MemoryNetwork().join("n1"), replica, _ -> OptionalLong.empty())) {
            Eventually.await("a second step", () -> replica.polls.get() > 1);
        }
        return replica.overrides.get();
    }

    private ControllerService start(Peers peers, Replica replica, ClusterClock clock) throws IOException {
        RosterKeeper rosters = rosters(peers);
        rosters.askAround(List.of());
        return new ControllerService(
                Environment.SYSTEM,
                new Founding(config.genesis(), null, null, null, 1),
                peers,
                new Host(replica),
                new ControllerCopies(new NodeDirectory(directory), () -> null),
                rosters,
                clock,
                null,
                null,
                null,
                _ -> Optional.empty(),
                null);
    }

    private RosterKeeper rosters(Peers peers) throws IOException {
        return new RosterKeeper(config, rosterFile(), peers, (_, _, _) -> {});
    }

    private Path rosterFile() {
        return directory.resolve("roster");
    }

    private record Host(Replica replica) implements RaftHost {
        @Override
        public Replica open(long groupId, List<String> members, boolean mayStartEmpty, ReplicatedMachine machine) {
            return replica;
        }

        @Override
        public void seed(long groupId, Path prepared) {}

        @Override
        public void expectNew(long groupId) {}

        @Override
        public void noteNeverJoined(long groupId) {}

        @Override
        public void stop(long groupId) {}

        @Override
        public void remove(long groupId) {}

        @Override
        public void destroyKeysBefore(int day) {}

        @Override
        public Set<Long> storedGroups() {
            return Set.of();
        }

        @Override
        public LogEnd logEnd(long groupId) {
            return LogEnd.EMPTY;
        }

        @Override
        public void resign() {}

        @Override
        public void goOnWithout(Set<String> dead) {}

        @Override
        public void adoptCopies() {}

        @Override
        public void close() {}
    }
}
