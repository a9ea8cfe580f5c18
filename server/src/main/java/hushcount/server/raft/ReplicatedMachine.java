package hushcount.server.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A deterministic state machine, fed by one Raft group. Calls never overlap, and each sees the effects of the last.
 *
 * <p>Loading begins with {@link #reset} or {@link #restore}, and the log is replayed from there. The replica stores and
 * votes meanwhile. It loads again after any failure, an exception from these methods included, so the machine may go back in time.
 */
public interface ReplicatedMachine {
    /** Applies a committed entry and returns the proposer's answer. Indexes rise, with gaps. May keep the array, but must not change it: the log and its messages share it. */
    byte[] apply(long index, byte[] entry) throws IOException;

    /**
     * Captures the present state into an empty directory. Entries wait meanwhile, so slow work belongs in the returned
     * remainder. Files may be hard links to files that never change. The host checksums and syncs them all.
     */
    Remainder snapshot(Path directory) throws IOException;

    /**
     * Replaces all state with a snapshot's, which is verified but for the files that it {@linkplain #checksAsItReads checks itself}. The directory is deleted when a newer snapshot exists, so read or
     * hard-link what is needed, and change nothing. It also holds files of the host's, whose names start with a dot.
     */
    void restore(Path directory) throws IOException;

    /** Replaces all state with that of a group that has applied nothing. */
    void reset() throws IOException;

    /** Asked often, and may overlap other calls. Throws if the machine has found on its own that it must be loaded again. */
    default void check() throws IOException {}

    /**
     * Whether a snapshot only links to the files that are the machine's state. Then a snapshot costs little however large it
     * is, and memory cannot replace damaged files.
     */
    default boolean keepsStateInFiles() {
        return false;
    }

    /**
     * The bytes that a snapshot would write now, and need not write if it came a little later. A routine snapshot may wait for that.
     * Asked often, and may overlap other calls.
     */
    default long bytesSparedByWaiting() {
        return 0;
    }

    /**
     * Whether a snapshot's file is one of those. Its name must never be given to other content, on any node, so that a copy need
     * not fetch it twice. May overlap other calls.
     */
    default boolean isStateFile(Path file) {
        return false;
    }

    /** Whether the machine checks each part of a snapshot's file as it reads it. A restore then need not wait until it is read through. */
    default boolean checksAsItReads(Path file) {
        return isStateFile(file);
    }

    /** Comes when {@link Replica#isLeader} may just have become true. Unlike the others, on any thread; must not block. */
    default void mayLead() {}

    /**
     * Asked on any thread before a {@linkplain RaftHost#seed seed} is loaded: whether this node led the group that made it. It then stands
     * for election at once.
     */
    default boolean succeedsLeader() {
        return false;
    }

    /** Asked before each load, with the snapshot if there is one. While it is false, the load does not begin. */
    default boolean mayLoad(Optional<Path> snapshot) throws IOException {
        return true;
    }

    /** Whether the load of a large snapshot should leave the processor to the node's other groups for now. It must not stay true for long. */
    default boolean loadsLater() {
        return false;
    }

    /** The same for reading its files through, which would take the disk from them too. Asked on any thread. */
    default boolean checksLater() {
        return false;
    }

    /**
     * Asked on any thread before another node's snapshot is copied, which will replace that much of the replica's files. While
     * it is false, the copy does not begin. Otherwise {@link #copyEnded} follows.
     */
    default boolean mayCopy(long bytes, long replacedBytes) {
        return true;
    }

    /** So many more of those bytes have been written. */
    default void noteCopied(long bytes) {}

    default void copyEnded() {}

    /** The part of a snapshot that is written on another thread while entries are applied. It ends before any restore. */
    @FunctionalInterface
    interface Remainder {
        Remainder NONE = () -> {};

        void write() throws IOException;
    }
}
