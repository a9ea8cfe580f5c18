package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

/** A thousand listeners play each of ten keys 100 times, and the caps keep 90% of all that. */
class KeyPoolTest {
    private static final int LISTENERS = 1000;
    private static final int KEYS = 10;

    private static KeyPool pool(IntBinaryOperator countedByListenerAndKey) {
        KeyPool pool = new KeyPool(new KeyPool.Sizes(0, 1e9), LISTENERS, KEYS);
        for (int listener = 0; listener < LISTENERS; listener++) {
            for (int key = 0; key < KEYS; key++) {
                pool.add(listener, key, 100, countedByListenerAndKey.applyAsInt(listener, key));
            }
        }
        return pool;
    }

    @Test
    void whatDiffersByChanceFadesAsKeysGrow() {
        KeyPool pool = pool((listener, key) -> (listener + key) % 2 == 0 ? 80 : 100);

        assertThat(pool.keptOf(100, 0).share()).isEqualTo(0.9);
        assertThat(pool.keptOf(100, 0).stddev()).isCloseTo(0.1, within(0.001));
        assertThat(pool.keptOf(1e6, 0).stddev()).isLessThan(0.01);
    }

    @Test
    void whatDiffersByAudienceStays() {
        KeyPool pool = pool((_, key) -> key % 2 == 0 ? 80 : 100);

        assertThat(pool.keptOf(1e6, 0).stddev()).isCloseTo(0.1, within(0.001));
    }

    @Test
    void aBotLowersTheShareOnlyOfKeysThatAreLargeEnoughToHaveOne() {
        KeyPool pool = pool((_, _) -> 90);
        pool.addBot(100_000);

        assertThat(pool.keptOf(1000, 0).share()).isCloseTo(0.9, within(0.001));
        KeyPool.Kept large = pool.keptOf(1e8, 0);
        assertThat(large.share()).isCloseTo(0.86, within(0.01));
        assertThat(large.stddev()).isGreaterThan(0.9 - large.share());
    }
}
