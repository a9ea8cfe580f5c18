package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.link.GroupLink;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Holds one group on real Ratis to Raft's safety properties, from all that its leaders send and its machines apply. It also
 * sees the messages that the network then drops, so it finds a fault before that has cost an entry.
 *
 * <ul>
 *   <li><b>Election safety:</b> a term has one leader.
 *   <li><b>Log matching:</b> a term and an index have one content and one predecessor, and so by induction one history.
 *   <li><b>Leader completeness:</b> an index is committed with one entry, and no later leader's log has another there.
 *   <li><b>State machine safety:</b> no machine ever applies or restores another number than the first did at that place. An
 *       acknowledgement comes from such an apply, so no acknowledged entry is ever replaced.
 *   <li><b>Joint consensus:</b> a leader drops the old voters only after committing the entry that names both sets.
 * </ul>
 */
final class RaftAudit {
    private enum Kind {
        DATA,
        VOTERS,
        OLD_AND_NEW_VOTERS
    }

    private record Entry(@Nullable TermIndex previous, Kind kind, int contentHash) {}

    private record Commit(TermIndex entry, long leaderTerm) {}

    private final Map<Long, String> leaders = new HashMap<>();
    private final Map<TermIndex, Entry> entries = new HashMap<>();
    private final Map<Long, Commit> commits = new HashMap<>();
    private final Map<Integer, Long> applied = new HashMap<>();
    private final Set<String> breaches = new LinkedHashSet<>();
    private final Set<Long> termsBegunInMidChange = new LinkedHashSet<>();

    /** The same rig, with every node's calls passing through this audit. */
    Rig watching(Rig rig) {
        return new Rig(
                rig.env(),
                rig.root(),
                (disk, peers, copier, tuning) -> rig.hosts().start(disk, new Tap(peers), copier, tuning));
    }

    NumberList newMachine() {
        var machine = new NumberList();
        machine.onUse = this::noteApplied;
        return machine;
    }

    synchronized void assertNoBreach() {
        assertThat(breaches.stream().limit(10)).as("breaches of Raft's safety").isEmpty();
    }

    synchronized void assertSawTheGroupWork() {
        assertThat(commits).isNotEmpty();
        assertThat(applied).isNotEmpty();
    }

    /** How many leaders have found a change of voters half done. */
    synchronized int leadersInMidChange() {
        return termsBegunInMidChange.size();
    }

    @Override
    public synchronized String toString() {
        return "%d terms with a leader, %d begun in mid-change, %d entries, %d seen committed"
                .formatted(leaders.size(), leadersInMidChange(), entries.size(), commits.size());
    }

    synchronized void noteApplied(int place, long number) {
        long first = applied.computeIfAbsent(place, _ -> number);
        require(first == number, "state machine safety: place %d has held %d and %d", place, first, number);
    }

    synchronized void noteSent(String leader, AppendEntriesRequestProto request) {
        long term = request.getLeaderTerm();
        String first = leaders.computeIfAbsent(term, _ -> leader);
        require(first.equals(leader), "election safety: %s and %s both lead term %d", first, leader, term);

        TermIndex last = request.hasPreviousLog() ? TermIndex.valueOf(request.getPreviousLog()) : null;
        checkAgainstCommits(last, term);
        for (LogEntryProto sent : request.getEntriesList()) {
            var entry = new Entry(last, kindOf(sent), sent.toByteString().hashCode());
            last = TermIndex.valueOf(sent);
            Entry known = entries.computeIfAbsent(last, _ -> entry);
            require(known.equals(entry), "log matching: %s has been %s and %s", last, known, entry);
            checkAgainstCommits(last, term);
            if (entry.kind() != Kind.DATA && last.getTerm() == term) {
                checkChangeOfVoters(entry, term, request.getLeaderCommit());
            }
        }
        noteCommits(last, term, request.getLeaderCommit());
    }

    /** A leader of an earlier term may be behind the times, and may then hold anything beyond what it has committed. */
    private void checkAgainstCommits(@Nullable TermIndex held, long leaderTerm) {
        Commit commit = held == null ? null : commits.get(held.getIndex());
        require(
                commit == null
                        || leaderTerm < commit.leaderTerm()
                        || commit.entry().equals(held),
                "leader completeness: the leader of term %d holds %s in the place of %s",
                leaderTerm,
                held,
                commit);
    }

    /** Goes back along the leader's log, until it meets a commit that is known already. */
    private void noteCommits(@Nullable TermIndex last, long leaderTerm, long commitIndex) {
        for (TermIndex at = last; at != null; at = predecessorOf(at)) {
            Commit known =
                    at.getIndex() > commitIndex ? null : commits.putIfAbsent(at.getIndex(), new Commit(at, leaderTerm));
            if (known != null) {
                require(known.entry().equals(at), "leader completeness: %s and %s are both committed", known, at);
                return;
            }
        }
    }

    private void checkChangeOfVoters(Entry change, long leaderTerm, long commitIndex) {
        TermIndex before = change.previous();
        while (before != null && kindAt(before) == Kind.DATA) {
            before = predecessorOf(before);
        }
        if (before != null && kindAt(before) == Kind.OLD_AND_NEW_VOTERS) {
            if (before.getTerm() < leaderTerm) {
                termsBegunInMidChange.add(leaderTerm);
            }
            require(
                    change.kind() == Kind.OLD_AND_NEW_VOTERS || before.getIndex() <= commitIndex,
                    "joint consensus: the leader of term %d dropped the old voters before it had committed %s",
                    leaderTerm,
                    before);
        }
    }

    /** An entry that was never sent, as one that a snapshot replaced first, ends the known history. */
    private @Nullable TermIndex predecessorOf(TermIndex at) {
        Entry entry = entries.get(at);
        return entry == null ? null : entry.previous();
    }

    private Kind kindAt(TermIndex at) {
        Entry entry = entries.get(at);
        return entry == null ? Kind.DATA : entry.kind();
    }

    private static Kind kindOf(LogEntryProto entry) {
        if (!entry.hasConfigurationEntry()) {
            return Kind.DATA;
        }
        return entry.getConfigurationEntry().getOldPeersCount() > 0 ? Kind.OLD_AND_NEW_VOTERS : Kind.VOTERS;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the tests' class path.
    private void require(boolean holds, String breach, @Nullable Object... details) {
        if (!holds) {
            breaches.add(breach.formatted(details));
        }
    }

    private final class Tap implements Peers {
        private final Peers peers;

        Tap(Peers peers) {
            this.peers = peers;
        }

        @Override
        public String self() {
            return peers.self();
        }

        @Override
        public CompletableFuture<byte[]> call(Lane lane, String to, int method, byte[] request, Duration timeout) {
            if (method == PeerMethod.RAFT_APPEND || method == PeerMethod.RAFT_HEARTBEAT) {
                noteSent(self(), GroupLink.parse(AppendEntriesRequestProto.parser(), request, GroupLink.HEADER_BYTES));
            }
            return peers.call(lane, to, method, request, timeout);
        }

        @Override
        public void register(int method, RpcHandler handler) {
            peers.register(method, handler);
        }
    }
}
