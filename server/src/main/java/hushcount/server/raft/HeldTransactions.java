package hushcount.server.raft;

import java.util.Map;
import org.apache.ratis.server.RaftServer;

/**
 * Ratis keeps a transaction for each entry that a follower takes, and with it the entry's bytes on the heap, until it is
 * applied. It makes one anew if there is none, so they can be dropped, though not in any public way.
 */
final class HeldTransactions {
    private HeldTransactions() {}

    static Map<?, ?> of(RaftServer.Division division) {
        return (Map<?, ?>) read(read(division, "transactionManager"), "contexts");
    }

    private static Object read(Object owner, String name) {
        try {
            var field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis holds its transactions differently", e);
        }
    }
}
