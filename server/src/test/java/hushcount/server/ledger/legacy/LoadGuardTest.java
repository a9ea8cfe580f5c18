package hushcount.server.ledger.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.view.NodeMemory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node with room for one copy and a half. A copy's rank is its shard's number less one. */
class LoadGuardTest implements Clock {
    private static final long COPY_BYTES = 1000;

    private final Map<Integer, Long> held = new TreeMap<>(Map.of(1, 0L, 2, 0L, 3, 0L));
    private final LoadGuard guard = new LoadGuard(this, () -> new NodeMemory(3200, left() - 200, 0), this::left);
    private long survivableBytes = 1500;
    private boolean othersLead = true;
    private long nanos;

    @ParameterizedTest
    @CsvSource({"1,2", "2,1", "2,3"})
    void loadsThatBeginTogetherDoNotCountOnTheSameRoom(int first, int second) {
        review();
        assertThat(guard.admits(first, COPY_BYTES)).isTrue();
        assertThat(guard.admits(second, COPY_BYTES)).isFalse();
        guard.release(first);
        assertThat(guard.admits(second, COPY_BYTES)).isTrue();
    }

    @Test
    void onlyANeededCopyMayOverfillItsNodeAndNotSoFarThatItIsKilled() {
        review();
        assertThat(guard.admits(2, survivableBytes)).isFalse();
        assertThat(guard.admits(1, survivableBytes)).isTrue();
        assertThat(guard.admits(1, survivableBytes + 1)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void thePreferredLeaderGetsTheRoomWhicheverCopyLoadedFirst(int first) {
        held.put(first, COPY_BYTES);
        pass(2);
        assertStaysLoaded(1);
    }

    @Test
    void theLastMemberIsUnloadedFirst() {
        survivableBytes = 3100;
        held.replaceAll((_, _) -> COPY_BYTES);
        pass(2);
        assertStaysLoaded(1, 2);
    }

    @Test
    void aSecondCopyOverfillsItsNodeOnlyWhileItsShardHasNoOtherLeader() {
        survivableBytes = 2 * COPY_BYTES;
        pass(2);
        assertStaysLoaded(1);

        othersLead = false;
        pass(10);
        assertStaysLoaded(1, 2);

        othersLead = true;
        pass(5);
        assertStaysLoaded(1);
    }

    @Test
    void noCopyIsUnloadedForALoadThatWouldStillNotFit() {
        held.put(2, COPY_BYTES);
        review();
        assertThat(guard.admits(1, 2 * COPY_BYTES)).isFalse();
        review();
        assertThat(held).containsEntry(2, COPY_BYTES);
    }

    private void assertStaysLoaded(Integer... shards) {
        for (int second = 0; second < 60; second++) {
            assertThat(held.keySet().stream().filter(shard -> held.get(shard) > 0))
                    .containsExactly(shards);
            pass(1);
        }
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nanos += Duration.ofSeconds(1).toNanos();
            review();
            for (int shard : List.of(2, 3, 1)) {
                if (held.get(shard) == 0 && guard.admits(shard, COPY_BYTES)) {
                    held.put(shard, COPY_BYTES);
                    guard.release(shard);
                }
            }
        }
    }

    private void review() {
        guard.review(held.keySet().stream()
                        .map(shard -> new LoadGuard.Claim(shard, shard - 1, othersLead, held.get(shard)))
                        .toList())
                .ifPresent(shard -> held.put(shard, 0L));
    }

    private long left() {
        return survivableBytes
                - held.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return Duration.ofNanos(nanos).toMillis();
    }
}
