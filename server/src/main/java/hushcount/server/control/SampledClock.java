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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/**
 * The time that most of a group's clocks have reached: the median of three, or the lower of two. A peer's reading is
 * dated to its arrival, so it is never ahead of that peer's clock.
 */
public final class SampledClock implements ClusterClock {
    private static final Duration REFRESH = Duration.ofSeconds(1);
    private static final Duration VALID = Duration.ofSeconds(5);

    /**
     * A peer's two times, as their leads over this machine's steady clock.
     *
     * @param guardedLead of the time that its {@link LeapGuard} gives
     * @param calmFromMillis when its last leap is long enough ago to be no part of one that all nodes make
     */
    private record Sample(long wallLead, long guardedLead, long atMillis, long calmFromMillis) {
        boolean isValid(long steadyMillis) {
            return steadyMillis - atMillis <= VALID.toMillis();
        }

        Sample after(Sample last) {
            boolean leapt = Math.abs(wallLead - last.wallLead) > LeapGuard.LEAP_MILLIS;
            return new Sample(
                    wallLead, guardedLead, atMillis, leapt ? atMillis + VALID.toMillis() : last.calmFromMillis);
        }
    }

    private final Peers peers;
    private final Clock machine;
    private final LeapGuard leaps;
    private final Map<String, Sample> samples = new ConcurrentHashMap<>();
    private final Map<String, Long> askedAtMillis = new ConcurrentHashMap<>();

    public SampledClock(Clock machine, Peers peers) {
        this.peers = peers;
        this.machine = machine;
        leaps = new LeapGuard(machine.currentTimeMillis(), steadyMillis());
        peers.register(
                PeerMethod.CLOCK,
                _ -> CompletableFuture.completedFuture(ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(machine.currentTimeMillis())
                        .putLong(ownMillis())
                        .array()));
    }

    @Override
    public OptionalLong agreedMillis(List<String> nodes) {
        long[] readings = sortedReadings(nodes, ownMillis(), Sample::guardedLead);
        int last = readings.length - majorityOf(nodes);
        return last < 0 ? OptionalLong.empty() : OptionalLong.of(readings[last]);
    }

    /** The wall clocks must show it too: a leap that is left out may be one by which slow clocks were set right. */
    @Override
    public boolean isDisputed(long millis, List<String> nodes) {
        return lacksMajority(millis, sortedReadings(nodes, ownMillis(), Sample::guardedLead), nodes)
                || lacksMajority(millis, sortedReadings(nodes, machine.currentTimeMillis(), Sample::wallLead), nodes);
    }

    private static boolean lacksMajority(long millis, long[] readings, List<String> nodes) {
        long backers = Arrays.stream(readings)
                .filter(reading -> ClockOffset.between(reading, millis).isTolerated())
                .count();
        return backers < majorityOf(nodes);
    }

    /** From the nearest of these nodes' clocks, so that one wrong peer among several accuses no other node. */
    public ClockOffset offsetFrom(List<String> nodes) {
        return nodes.stream()
                .filter(node -> !node.equals(peers.self()))
                .flatMap(node -> sampleOf(node).stream())
                .map(sample -> ClockOffset.between(machine.currentTimeMillis(), steadyMillis() + sample.guardedLead()))
                .min(Comparator.comparingLong(offset -> Math.abs(offset.seconds())))
                .orElse(ClockOffset.NONE);
    }

    private static int majorityOf(List<String> nodes) {
        return nodes.size() / 2 + 1;
    }

    private long[] sortedReadings(List<String> nodes, long ownMillis, ToLongFunction<Sample> lead) {
        long[] readings = new long[nodes.size()];
        int known = 0;
        for (String node : nodes) {
            if (node.equals(peers.self())) {
                readings[known++] = ownMillis;
            } else {
                Optional<Sample> sample = sampleOf(node);
                if (sample.isPresent()) {
                    readings[known++] = steadyMillis() + lead.applyAsLong(sample.get());
                }
            }
        }
        Arrays.sort(readings, 0, known);
        return Arrays.copyOf(readings, known);
    }

    private long ownMillis() {
        long steady = steadyMillis();
        return leaps.guard(
                machine.currentTimeMillis(),
                steady,
                millis -> samples.values().stream()
                        .filter(sample -> sample.isValid(steady) && sample.calmFromMillis() <= steady)
                        .anyMatch(sample -> ClockOffset.between(steady + sample.wallLead(), millis)
                                .isTolerated()));
    }

    private Optional<Sample> sampleOf(String node) {
        long steady = steadyMillis();
        Long asked = askedAtMillis.get(node);
        if (asked == null || steady - asked > REFRESH.toMillis()) {
            askedAtMillis.put(node, steady);
            var _ = peers.call(Peers.Lane.CONTROL, node, PeerMethod.CLOCK, Protocol.NOTHING, REFRESH)
                    .thenAccept(answer -> note(node, ByteBuffer.wrap(answer)));
        }
        return Optional.ofNullable(samples.get(node)).filter(sample -> sample.isValid(steady));
    }

    private void note(String node, ByteBuffer answer) {
        // Rounded up, so that the reading stays behind the peer's clock.
        long arrived = Math.ceilDiv(machine.nanoTime(), 1_000_000);
        Sample fresh = new Sample(answer.getLong() - arrived, answer.getLong() - arrived, arrived, Long.MIN_VALUE);
        samples.merge(node, fresh, (last, next) -> next.after(last));
    }

    private long steadyMillis() {
        return Math.floorDiv(machine.nanoTime(), 1_000_000);
    }
}
