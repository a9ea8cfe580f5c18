package hushcount.server.control.clock;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import hushcount.server.view.RealTime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SampledClockTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long DAY = 86_400_000;
    private static final byte NEW = 0;
    private static final byte BACKED = 1;
    private static final List<String> GROUP = List.of("self", "a", "b");

    @Test
    void oneWrongClockOfThreeIsOutvoted() {
        assertThat(agreed(NOW + DAY, Map.of("a", NOW, "b", NOW)).orElseThrow()).isBetween(NOW, NOW + DAY / 2);
        assertThat(agreed(NOW - DAY, Map.of("a", NOW, "b", NOW)).orElseThrow()).isBetween(NOW, NOW + DAY / 2);
        assertThat(agreed(NOW, Map.of("a", NOW + DAY, "b", NOW - DAY))).hasValue(NOW);
    }

    @Test
    void ofTwoClocksTheLowerCounts() {
        assertThat(agreed(NOW, Map.of("a", NOW + DAY))).hasValue(NOW);
    }

    @Test
    void oneClockOfThreeIsNoTime() {
        assertThat(agreed(NOW, Map.of())).isEmpty();
    }

    @Test
    void theTimeIsDisputedUnlessAMajorityLieTogether() {
        assertThat(clock(NOW, Map.of("a", NOW - DAY)).isDisputed(NOW - DAY, GROUP))
                .isTrue();
        assertThat(clock(NOW, Map.of("a", NOW - DAY, "b", NOW + DAY)).isDisputed(NOW, GROUP))
                .isTrue();
        assertThat(clock(NOW, Map.of("a", NOW - DAY, "b", NOW + 900)).isDisputed(NOW, GROUP))
                .isFalse();
        assertThat(clock(NOW, Map.of()).isDisputed(NOW, List.of("self"))).isFalse();
    }

    @Test
    void theRealTimeLiesBetweenTwoClocksAndAThirdSettlesIt() {
        assertThat(realTime(NOW, Map.of())).isEqualTo(RealTime.UNKNOWN);
        assertThat(realTime(NOW, Map.of("a", NOW - DAY))).isEqualTo(new RealTime(NOW - DAY, NOW));
        assertThat(realTime(NOW, Map.of("a", NOW + DAY))).isEqualTo(new RealTime(NOW, NOW + DAY));
        assertThat(realTime(NOW + DAY, Map.of("a", NOW, "b", NOW))).isEqualTo(RealTime.at(NOW));
        assertThat(realTime(NOW - DAY, Map.of("a", NOW, "b", NOW))).isEqualTo(RealTime.at(NOW));
    }

    @Test
    void aNodeThatHasKeptAnAgreedTimeDecidesBetweenTwoClocks() {
        assertThat(clock(NOW - DAY, Map.of("a", NOW)).realTime(GROUP)).isEqualTo(RealTime.at(NOW));
        assertThat(clock(NOW + DAY, Map.of("a", NOW)).realTime(GROUP)).isEqualTo(RealTime.at(NOW));

        SampledClock clock = clock(NOW, Map.of("a", NOW - DAY, "b", NOW), NEW);
        assertThat(clock.agreedMillis(GROUP)).hasValue(NOW);
        assertThat(clock.realTime(List.of("self", "a", "dead"))).isEqualTo(RealTime.at(NOW));
    }

    @Test
    void onlyTheNodeWhoseClockIsWrongIsTold() {
        assertThat(clock(NOW - DAY, Map.of("a", NOW, "b", NOW))
                        .offsetFrom(GROUP)
                        .warning())
                .hasValueSatisfying(warning -> assertThat(warning).contains("86400 s behind"));
        assertThat(clock(NOW, Map.of("a", NOW - DAY, "b", NOW + 900))
                        .offsetFrom(GROUP)
                        .warning())
                .isEmpty();
    }

    private record Stopped(long nanoTime, long currentTimeMillis) implements Clock {}

    private static OptionalLong agreed(long own, Map<String, Long> others) {
        return clock(own, others).agreedMillis(GROUP);
    }

    private static RealTime realTime(long own, Map<String, Long> others) {
        return clock(own, others, NEW).realTime(GROUP);
    }

    private static SampledClock clock(long own, Map<String, Long> others) {
        return clock(own, others, BACKED);
    }

    private static SampledClock clock(long own, Map<String, Long> others, byte standing) {
        Peers peers = new Peers() {
            @Override
            public String self() {
                return "self";
            }

            @Override
            public CompletableFuture<byte[]> call(
                    Lane lane, String node, int method, byte[] request, Duration timeout) {
                return others.containsKey(node)
                        ? CompletableFuture.completedFuture(ByteBuffer.allocate(17)
                                .putLong(others.get(node))
                                .putLong(others.get(node))
                                .put(standing)
                                .array())
                        : new CompletableFuture<>();
            }

            @Override
            public void register(int method, RpcHandler handler) {}
        };
        return new SampledClock(new Stopped(0, own), () -> false, () -> NOW - 60_000, peers);
    }
}
