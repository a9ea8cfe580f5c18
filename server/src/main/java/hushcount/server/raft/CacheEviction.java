package hushcount.server.raft;

import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Ratis closes its log under the write lock, and there joins the cache's eviction thread, which may be waiting for that
 * lock. Stopping the thread beforehand avoids the deadlock, and there is no public way to reach it.
 */
final class CacheEviction {
    private CacheEviction() {}

    static void stop(RaftLog log) {
        try {
            var field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            field.setAccessible(true);
            ((AwaitToRun) field.get(log)).close();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis evicts its cache differently", e);
        }
    }
}
