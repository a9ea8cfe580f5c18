package hushcount.server.view;

import hushcount.server.identity.Genesis;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clock of a test cluster, which stands until the operator sets it. The controller's log holds it.
 *
 * @param progress the newest that the reader has; null before the first
 */
public record TestClock(long startMillis, Supplier<@Nullable Progress> progress) implements ClusterClock {
    /** The clock that a cluster was created for: this one, or the real one. */
    public static ClusterClock orElse(ClusterClock real, Genesis genesis, Supplier<@Nullable Progress> progress) {
        Long start = genesis.testClockMillis();
        return start == null ? real : new TestClock(start, progress);
    }

    @Override
    public OptionalLong agreedMillis(List<String> nodes) {
        Progress known = progress.get();
        return OptionalLong.of(known == null ? startMillis : known.testClockMillis());
    }

    @Override
    public boolean flows() {
        return false;
    }
}
