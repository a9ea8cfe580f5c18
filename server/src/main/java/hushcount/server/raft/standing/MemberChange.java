package hushcount.server.raft.standing;

import hushcount.env.Environment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.function.CheckedRunnable;

/**
 * The change of members that a leader has under way. While a newcomer catches up, which may never end, Ratis starts no
 * other change and no hand-over, and has no call to give up. It does give up on a silent newcomer, so the
 * {@code Appender} reports one that is called off as silent.
 */
public final class MemberChange {
    private record Attempt(Membership next, CompletableFuture<?> ended) {}

    private final Duration patience;
    private volatile Attempt attempt = new Attempt(Membership.NONE, CompletableFuture.completedFuture(null));
    private volatile boolean calledOff;

    public MemberChange(Duration patience) {
        this.patience = patience;
    }

    public boolean isCalledOff() {
        return calledOff;
    }

    public boolean leadsTo(List<String> members) {
        Attempt present = attempt;
        return !present.ended().isDone() && present.next().equals(Membership.of(members));
    }

    /** To be called within {@link #overtake}. */
    public void begun(List<String> members, CompletableFuture<?> ended) {
        attempt = new Attempt(Membership.of(members), ended);
    }

    /** Ends the change, if there is one, and acts before the next can begin. Blocks. */
    public synchronized void overtake(CheckedRunnable<IOException> action) throws IOException {
        calledOff = true;
        boolean ended = Environment.SYSTEM
                .within(patience, attempt.ended().handle((_, _) -> true), false)
                .join();
        calledOff = false;
        if (!ended) {
            throw new IOException("a change of members is being committed");
        }
        action.run();
    }
}
