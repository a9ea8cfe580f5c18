package hushcount.server.view;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The time that a group may act on. */
public interface ClusterClock {
    /**
     * A time that a majority of the nodes' clocks have reached, or empty if too few of them answer. Never blocks. It may go back, so state machines keep the maximum.
     */
    OptionalLong agreedMillis(List<String> nodes);

    /** The same for a cluster that is being created. It has no minute to lose yet, so no slow clock holds the others back. */
    default OptionalLong foundingMillis(List<String> nodes) {
        return agreedMillis(nodes);
    }

    /** Whether no majority of the nodes' clocks show about that time, so that it may be far from the true one. */
    default boolean isDisputed(long millis, List<String> nodes) {
        return false;
    }

    /**
     * Asks later whether the present time, as it goes on, is disputed by then. While this node's own clock shows another,
     * the others may have followed it since they last answered, so they are asked afresh.
     */
    default Supplier<CompletableFuture<Boolean>> laterDispute(long millis, List<String> nodes) {
        return () -> CompletableFuture.completedFuture(false);
    }

    /** Whether every one of the nodes' clocks that answers shows that time or a later one. */
    default boolean allHaveReached(long millis, List<String> nodes) {
        return true;
    }

    /** Whether a time daemon says that it has set this machine's clock. */
    default boolean isOwnClockSet() {
        return false;
    }

    /** Whether it moves by itself, so that work can be timed by how far away the minute's end is. */
    default boolean flows() {
        return true;
    }
}
