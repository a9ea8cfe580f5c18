package hushcount.server.raft.gate;

import hushcount.env.Clock;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.standing.ReplicaStanding;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Brings a replica's standing to the others' gates while it answers no call, because its run has failed or nobody can dial it.
 * Otherwise a member that restarts meanwhile would wait for it, and the group could not leave it out. See {@link Testimonies}.
 */
public final class Testifier {
    /** Hands a testimony to another replica's gate, which replies with its challenge. */
    public interface Call {
        CompletableFuture<Long> testify(String node, byte[] testimony);
    }

    private final Clock clock;
    private final String self;
    private final Tuning tuning;
    private final Call others;
    private final Supplier<Optional<ReplicaStanding>> running;
    private volatile @Nullable ReplicaStanding stopped;
    private volatile long answeredNanos;
    private long offeredNanos;

    /** @param running empty unless a run is up */
    public Testifier(
            Clock clock, String self, Tuning tuning, Call others, Supplier<Optional<ReplicaStanding>> running) {
        this.clock = clock;
        this.self = self;
        this.tuning = tuning;
        this.others = others;
        this.running = running;
        answeredNanos = clock.nanoTime();
        offeredNanos = answeredNanos;
    }

    public void answeredCall() {
        answeredNanos = clock.nanoTime();
    }

    /**
     * Until the next run it votes for nobody and acknowledges nothing, so this bounds what it has, whatever becomes of its disk.
     *
     * @param acknowledged no later entry was acknowledged, and none changes the voters
     */
    public void runEnded(ReplicaStanding reached, TermIndex acknowledged) {
        stopped = reached.stoppedAt(acknowledged);
    }

    /** The same for one that has not run since its process began, and whose files say this. */
    public void cannotStart(ReplicaStanding stored) {
        stopped = stored;
    }

    /** Must precede the next run's first answer. */
    public void forgetLastRun() {
        stopped = null;
    }

    /** For the supervising thread. Does not block. */
    public void offerIfUnheard(List<String> members) {
        long now = clock.nanoTime();
        // A leader is called back once in each roll call.
        boolean unheard = stopped != null
                || now - answeredNanos > tuning.rollCall().multipliedBy(2).toNanos();
        if (unheard && now - offeredNanos > tuning.electionTimeout().toNanos()) {
            offeredNanos = now;
            members.stream().filter(node -> !node.equals(self)).forEach(this::offer);
        }
    }

    private void offer(String node) {
        var _ = testify(node, Testimonies.NO_CHALLENGE).thenAccept(challenge -> {
            if (challenge != Testimonies.NO_CHALLENGE) {
                var _ = testify(node, challenge);
            }
        });
    }

    private CompletableFuture<Long> testify(String node, long challenge) {
        return running.get()
                .or(() -> Optional.ofNullable(stopped))
                .map(standing -> others.testify(node, Testimonies.encode(challenge, standing)))
                .orElse(CompletableFuture.completedFuture(Testimonies.NO_CHALLENGE));
    }
}
