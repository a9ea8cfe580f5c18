package hushcount.simulation.raft;

import hushcount.server.raft.standing.Membership;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/** An entry of the model's log: a change of members, or bytes for the machine if {@code members} is none. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ModelEntry(long term, Membership members, byte[] data) {
    static ModelEntry of(long term, Membership members) {
        return new ModelEntry(term, members, new byte[0]);
    }

    boolean isData() {
        return members.current().isEmpty();
    }

    void writeTo(ByteWriter out) {
        out.writeVarint(term);
        for (List<String> ids : List.of(members.current(), members.previous())) {
            out.writeVarint(ids.size());
            ids.forEach(out::writeString);
        }
        out.writeBytes(data);
    }

    static ModelEntry readFrom(ByteReader in) {
        return new ModelEntry(in.readVarlong(), new Membership(readIds(in), readIds(in)), in.readBytes());
    }

    private static List<String> readIds(ByteReader in) {
        return Stream.generate(in::readString).limit(in.readCount()).toList();
    }
}
