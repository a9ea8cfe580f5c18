package hushcount.server.raft.standing;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a replica tells another about itself.
 *
 * @param last the last entry of its log or snapshot, or {@link #NOTHING}
 * @param stuck it answers, but can sync nothing
 * @param appliedIndex -1 while it is loading
 */
public record ReplicaStanding(
        long term,
        TermIndex last,
        Membership members,
        boolean leader,
        GateState gate,
        IntactMark.State mark,
        Successions successions,
        boolean stuck,
        long appliedIndex,
        long snapshotIndex) {
    public static final TermIndex NOTHING = TermIndex.valueOf(0, -1);

    /** The one whose log is furthest on. */
    public static ReplicaStanding newest(Collection<ReplicaStanding> standings) {
        return Collections.max(standings, Comparator.comparing(ReplicaStanding::last));
    }

    /** It has caught up once, and has noticed no loss since. An old image of its whole disk says the same. */
    public boolean intact() {
        return mark == IntactMark.State.INTACT;
    }

    public boolean isCopy() {
        return mark == IntactMark.State.COPY;
    }

    /** The answers, with the retired files among them counted as copies. */
    public static Map<String, ReplicaStanding> doubtingRetired(Map<String, ReplicaStanding> answers) {
        Successions newest = Successions.knownTo(answers.values());
        Map<String, ReplicaStanding> judged = new TreeMap<>(answers);
        judged.replaceAll((node, answer) -> answer.intact() && answer.successions.of(node) < newest.of(node)
                ? answer.with(IntactMark.State.COPY, answer.stuck)
                : answer);
        return judged;
    }

    ReplicaStanding trustingCopy() {
        return isCopy() ? with(IntactMark.State.INTACT, stuck) : this;
    }

    public ReplicaStanding asStuck() {
        return with(mark, true);
    }

    /** Of a replica whose run has ended. */
    public ReplicaStanding stoppedAt(TermIndex acknowledged) {
        return new ReplicaStanding(
                term, acknowledged, members, false, GateState.NO_FLOOR, mark, successions, true, -1, snapshotIndex);
    }

    private ReplicaStanding with(IntactMark.State newMark, boolean isStuck) {
        return new ReplicaStanding(
                term, last, members, leader, gate, newMark, successions, isStuck, appliedIndex, snapshotIndex);
    }

    /** Whether it can take entries. */
    public boolean works() {
        return gate != GateState.NO_FLOOR && !stuck;
    }

    public byte[] encode() {
        var out = new ByteWriter().writeVarint(term).writeVarint(last.getTerm()).writeSignedVarint(last.getIndex());
        for (List<String> ids : List.of(members.current(), members.previous())) {
            out.writeVarint(ids.size());
            ids.forEach(out::writeString);
        }
        out.writeBoolean(leader).writeByte(gate.code).writeString(mark.name());
        successions.writeTo(out);
        return out.writeBoolean(stuck)
                .writeSignedVarint(appliedIndex)
                .writeSignedVarint(snapshotIndex)
                .toByteArray();
    }

    public static ReplicaStanding decode(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new ReplicaStanding(
                in.readVarlong(),
                TermIndex.valueOf(in.readVarlong(), in.readSignedVarint()),
                new Membership(readIds(in), readIds(in)),
                in.readBoolean(),
                GateState.of(in.readByte()),
                IntactMark.State.valueOf(in.readString()),
                Successions.readFrom(in),
                in.readBoolean(),
                in.readSignedVarint(),
                in.readSignedVarint());
    }

    private static List<String> readIds(ByteReader in) {
        return Stream.generate(in::readString).limit(in.readCount()).toList();
    }
}
