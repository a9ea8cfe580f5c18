package hushcount.server.raft;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Gives a stopped replica's snapshot and entries another form, so that a replica without a leader can erase what is not encrypted.
 * Each entry keeps its term and index, and stays committed or not. Its new form must therefore lead to the same result as the old one,
 * which other members may still hold. After a crash, a log can have entries of the new form behind some of the old.
 */
public interface LogRewriter {
    /** Whether a replica with this snapshot or seed is to be rewritten. The replica may be running, and may delete the snapshot. */
    boolean wantsSnapshot(Path snapshot) throws IOException;

    /** The same for a replica without a snapshot, by the first entry of its log. */
    boolean wantsLog(byte[] firstEntry) throws IOException;

    /** Comes first, if there is a snapshot. The draft has hard links to its files, so replace those that are to change. */
    void rewriteSnapshot(Path draft) throws IOException;

    /** Comes for each entry after the snapshot, in order. */
    byte[] rewriteEntry(byte[] entry) throws IOException;

    /** Comes last, before any file is replaced. If any of these methods throws, none is. */
    void finish() throws IOException;
}
