package hushcount.server.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** The weight of the entries that a follower has taken and not yet applied. Only applied entries can be purged. */
final class UnappliedBytes {
    private record Batch(long lastIndex, long weight) {}

    private final Deque<Batch> batches = new ArrayDeque<>();
    private long weight;

    synchronized void add(List<LogEntryProto> entries) {
        if (!entries.isEmpty()) {
            long added = entries.stream().mapToLong(MachineDriver::weightOf).sum();
            batches.add(new Batch(entries.getLast().getIndex(), added));
            weight += added;
        }
    }

    synchronized long weightAfter(long appliedIndex) {
        while (!batches.isEmpty() && batches.getFirst().lastIndex() <= appliedIndex) {
            weight -= batches.removeFirst().weight();
        }
        return weight;
    }
}
