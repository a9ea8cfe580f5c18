package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Runs seeds for the tests. {@code bench/run simulate --seed N --verbose} shows what happens in one. */
final class Seeds {
    private static final int COUNT = 200;

    private int runs;
    private int splits;

    static LongStream where(Predicate<Scenario> wanted) {
        return LongStream.range(0, COUNT).filter(seed -> wanted.test(Scenario.of(seed)));
    }

    static Outcome run(long seed) {
        return Simulation.run(Scenario.of(seed), _ -> {});
    }

    void assertPromisesHold(long seed) {
        Outcome outcome = run(seed);
        runs++;
        splits += outcome.hasSplit() ? 1 : 0;
        assertThat(outcome.violations()).as("seed %d", seed).isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
        assertThat(outcome.checkedValues()).isPositive();
    }

    void assertATenthSplit() {
        assertThat(splits).as("seeds that split a ledger, of %d", runs).isGreaterThanOrEqualTo(runs / 10);
    }
}
