package hushcount.server.control;

import hushcount.env.Clock;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClockOffset;
import hushcount.server.view.ClusterClock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The time that most of a group's clocks have reached: the median of three, or the lower of two. A peer's reading is
 * dated to its arrival, so it is never ahead of that peer's clock.
 */
public final class SampledClock implements ClusterClock {
    private static final Duration REFRESH = Duration.ofSeconds(1);
    private static final Duration VALID = Duration.ofSeconds(5);

    private record Sample(long millis, long atNanos) {}

    private final Peers peers;
    private final Clock machine;
    private final Map<String, Sample> samples = new ConcurrentHashMap<>();
    private final Map<String, Long> askedAtNanos = new ConcurrentHashMap<>();

    public SampledClock(Clock machine, Peers peers) {
        this.peers = peers;
        this.machine = machine;
        peers.register(
                PeerMethod.CLOCK,
                _ -> CompletableFuture.completedFuture(ByteBuffer.allocate(Long.BYTES)
                        .putLong(machine.currentTimeMillis())
                        .array()));
    }

    @Override
    public OptionalLong agreedMillis(List<String> nodes) {
        long[] readings = new long[nodes.size()];
        int known = 0;
        for (String node : nodes) {
            OptionalLong reading =
                    node.equals(peers.self()) ? OptionalLong.of(machine.currentTimeMillis()) : read(node);
            if (reading.isPresent()) {
                readings[known++] = reading.getAsLong();
            }
        }
        int majority = nodes.size() / 2 + 1;
        Arrays.sort(readings, 0, known);
        return known < majority ? OptionalLong.empty() : OptionalLong.of(readings[known - majority]);
    }

    /** From the nearest of these nodes' clocks, so that one wrong peer among several accuses no other node. */
    public ClockOffset offsetFrom(List<String> nodes) {
        return nodes.stream()
                .filter(node -> !node.equals(peers.self()))
                .flatMapToLong(node -> read(node).stream())
                .mapToObj(reading -> new ClockOffset((machine.currentTimeMillis() - reading) / 1000))
                .min(Comparator.comparingLong(offset -> Math.abs(offset.seconds())))
                .orElse(ClockOffset.NONE);
    }

    private OptionalLong read(String node) {
        long nanos = machine.nanoTime();
        Long asked = askedAtNanos.get(node);
        if (asked == null || nanos - asked > REFRESH.toNanos()) {
            askedAtNanos.put(node, nanos);
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.CLOCK, Protocol.NOTHING, REFRESH)
                    .thenAccept(answer ->
                            samples.put(node, new Sample(ByteBuffer.wrap(answer).getLong(), machine.nanoTime())));
        }
        Sample sample = samples.get(node);
        return sample == null || nanos - sample.atNanos() > VALID.toNanos()
                ? OptionalLong.empty()
                : OptionalLong.of(sample.millis() + (nanos - sample.atNanos()) / 1_000_000);
    }
}
