package hushcount.server.control.clock;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.server.control.clock.ClockSample.Standing;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.ClockOffset;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.RealTime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The time that most of a group's clocks have reached: the median of three, or the lower of two. A peer's reading is
 * dated to its arrival, so it is never ahead of that peer's clock. Nodes that start with their clocks far ahead cannot outvote
 * one that has kept the group's time meanwhile. Nor can clocks that no time daemon has set outvote one that is set.
 *
 * <p>If all have just started, two clocks that are hours ahead look like one that is hours behind, and a closed minute stays closed.
 * So the group keeps the earlier time until the clocks agree, or the operator confirms one.
 */
public final class SampledClock implements ClusterClock {
    private static final Duration REFRESH = Duration.ofSeconds(1);
    private static final Duration OUT_OF_REACH = Duration.ofSeconds(3);
    private static final Duration FAR_APART = Duration.ofMinutes(5);
    private static final Duration TYPING_A_TIME = Duration.ofMinutes(2);
    private static final List<Standing> STANDING_CODES =
            List.of(Standing.NEW, Standing.BACKED, Standing.LAPSED, Standing.SYNCHRONIZED);

    private final Peers peers;
    private final Clock machine;
    private final LeapGuard leaps;
    private final LongSupplier passedMillis;
    private final Map<String, ClockSample> samples = new ConcurrentHashMap<>();
    private final Map<String, Long> firstAskedAtMillis = new ConcurrentHashMap<>();
    private final Map<String, Long> askedAtMillis = new ConcurrentHashMap<>();
    private final Map<String, Long> unansweredSinceMillis = new ConcurrentHashMap<>();

    /**
     * @param isSynchronized whether a time daemon has set the machine's clock
     * @param passedMillis a time that the cluster is known to have reached, so that a clock behind it is surely slow
     */
    public SampledClock(Clock machine, BooleanSupplier isSynchronized, LongSupplier passedMillis, Peers peers) {
        this.passedMillis = passedMillis;
        this.peers = peers;
        this.machine = machine;
        leaps = new LeapGuard(machine.currentTimeMillis(), steadyMillis(), isSynchronized);
        peers.register(PeerMethod.CLOCK, _ -> CompletableFuture.completedFuture(encode(own())));
        peers.register(
                PeerMethod.CONFIRM_TIME,
                millis -> CompletableFuture.completedFuture(Json.write(takeAsRight(Json.read(millis, Long.class)))));
    }

    @Override
    public OptionalLong agreedMillis(List<String> nodes) {
        return agreedMillis(nodes, passedMillis.getAsLong());
    }

    @Override
    public OptionalLong foundingMillis(List<String> nodes) {
        return agreedMillis(nodes, Long.MAX_VALUE);
    }

    private OptionalLong agreedMillis(List<String> nodes, long passed) {
        ClockSample own = own();
        if (own.guardedLead() != own.wallLead()) {
            // The peer that contradicts the leap may have left this node's groups.
            samples.keySet().forEach(this::sampleOf);
        }
        List<ClockSample> group = samplesOf(nodes, own);
        OptionalLong kept = keptLead(nodes, own);
        int last = group.size() - majorityOf(nodes);
        if (last < 0 || (kept.isEmpty() && isNew(own) && awaitsFirstAnswer(nodes))) {
            return OptionalLong.empty();
        }
        long lead = countedLeads(group, kept, earliestCredibleLead(nodes, own, passed))[last];
        // The lower of two may be one slow clock's time, and a node that has yet to start may have the only right
        // clock.
        boolean hasHeardAll = lastSamplesOf(nodes, own).count() == nodes.size();
        if (showing(lead, group) >= majorityOf(nodes) && (hasHeardAll || !isNew(own))) {
            leaps.noteAgreed(lead);
        }
        return OptionalLong.of(own.atMillis() + lead);
    }

    /**
     * From the time that a majority have reached to one that a majority of the wall clocks have not passed. A node that has
     * kept the time of an earlier agreement decides between the two.
     */
    public RealTime realTime(List<String> nodes) {
        ClockSample own = own();
        List<ClockSample> group = samplesOf(nodes, own);
        int majority = majorityOf(nodes);
        if (group.size() < majority) {
            return RealTime.UNKNOWN;
        }
        OptionalLong kept = keptLead(nodes, own);
        long earliest = earliestCredibleLead(nodes, own, passedMillis.getAsLong());
        long reached = countedLeads(group, kept, earliest)[group.size() - majority];
        long notPassed = Math.max(reached, sorted(group, ClockSample::wallLead)[majority - 1]);
        RealTime lead = kept.isPresent()
                ? RealTime.at(Math.clamp(kept.getAsLong(), reached, notPassed))
                : new RealTime(reached, notPassed);
        return lead.plus(own.atMillis());
    }

    /** The wall clocks must show it too: a leap that is left out may be one by which slow clocks were set right. */
    @Override
    public boolean isDisputed(long millis, List<String> nodes) {
        return isLeadDisputed(millis - steadyMillis(), nodes);
    }

    @Override
    public Supplier<CompletableFuture<Boolean>> laterDispute(long millis, List<String> nodes) {
        long lead = millis - steadyMillis();
        return () -> ClockOffset.between(own().wallLead(), lead).isTolerated()
                ? CompletableFuture.completedFuture(false)
                : CompletableFuture.allOf(nodes.stream()
                                .filter(node -> !node.equals(peers.self()))
                                .map(this::ask)
                                .toArray(CompletableFuture<?>[]::new))
                        .handle((_, _) -> isLeadDisputed(lead, nodes));
    }

    private boolean isLeadDisputed(long lead, List<String> nodes) {
        ClockSample own = own();
        // A peer may have made this node's leap too, since it answered or while its answer was under way.
        List<ClockSample> group = samplesOf(nodes, own).stream()
                .filter(sample -> sample.equals(own) || !leaps.hasSteppedSince(sample.atMillis() - REFRESH.toMillis()))
                .toList();
        return backers(lead, group, ClockSample::guardedLead) < majorityOf(nodes)
                || backers(lead, group, ClockSample::wallLead) < majorityOf(nodes);
    }

    @Override
    public boolean allHaveReached(long millis, List<String> nodes) {
        return samplesOf(nodes, own()).stream().allMatch(sample -> steadyMillis() + sample.guardedLead() >= millis);
    }

    @Override
    public boolean isOwnClockSet() {
        return own().standing() == Standing.SYNCHRONIZED;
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

    /** Whether a peer has not told its time for some seconds. These are the only calls that every member makes to every other. */
    public boolean isOutOfReach(String node) {
        var _ = sampleOf(node);
        Long since = unansweredSinceMillis.get(node);
        return since != null && steadyMillis() - since > OUT_OF_REACH.toMillis();
    }

    /** A removed node's last word must not hold the time back for ever. */
    public void forget(Predicate<String> removed) {
        samples.keySet().removeIf(removed);
    }

    /** The operator's word counts as a group's agreement would. Returns whether this node's clock shows about that time. */
    private boolean takeAsRight(long millis) {
        ClockSample own = own();
        boolean shown = Math.abs(own.atMillis() + own.guardedLead() - millis) <= TYPING_A_TIME.toMillis();
        if (shown) {
            leaps.noteAgreed(own.guardedLead());
        }
        return shown;
    }

    /** Of the nodes that have just started. Its node's silence does not take it back. The largest number if there is none. */
    private long earliestCredibleLead(List<String> nodes, ClockSample own, long passed) {
        return lastSamplesOf(nodes, own)
                .filter(sample -> isNew(sample) && own.atMillis() + sample.guardedLead() >= passed)
                .mapToLong(ClockSample::guardedLead)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Stream<ClockSample> lastSamplesOf(List<String> nodes, ClockSample own) {
        return nodes.stream().flatMap(node -> Stream.ofNullable(node.equals(peers.self()) ? own : samples.get(node)));
    }

    /** The latest time that a node has carried on from an earlier agreement. Its silence does not take that back. */
    private OptionalLong keptLead(List<String> nodes, ClockSample own) {
        return lastSamplesOf(nodes, own)
                .filter(sample -> sample.standing() == Standing.BACKED)
                .mapToLong(ClockSample::guardedLead)
                .max();
    }

    private static long[] sorted(List<ClockSample> group, ToLongFunction<ClockSample> leadOf) {
        return group.stream().mapToLong(leadOf).sorted().toArray();
    }

    /** In ascending order. A node that has just started counts only as far as better clocks bear it out. */
    private static long[] countedLeads(List<ClockSample> group, OptionalLong kept, long earliest) {
        OptionalLong set = group.stream()
                .filter(sample -> sample.standing() == Standing.SYNCHRONIZED)
                .mapToLong(ClockSample::guardedLead)
                .max();
        return sorted(group, sample -> {
            long lead = sample.guardedLead();
            if (kept.isEmpty() && isNew(sample) && lead - FAR_APART.toMillis() > earliest) {
                return earliest;
            }
            long better = kept.orElse(set.orElse(lead));
            return isNew(sample) && lead - better > LeapGuard.LEAP_MILLIS ? better : lead;
        });
    }

    private static boolean isNew(ClockSample sample) {
        return sample.standing() == Standing.NEW || sample.standing() == Standing.SYNCHRONIZED;
    }

    /** The node that has not answered yet may be the one that has kept the time. */
    private boolean awaitsFirstAnswer(List<String> nodes) {
        long steady = steadyMillis();
        return nodes.stream()
                .filter(node -> !node.equals(peers.self()) && !samples.containsKey(node))
                .anyMatch(
                        node -> steady - firstAskedAtMillis.getOrDefault(node, steady) < ClockSample.VALID.toMillis());
    }

    private static long showing(long lead, List<ClockSample> group) {
        return group.stream()
                .filter(sample -> Math.abs(sample.guardedLead() - lead) <= LeapGuard.LEAP_MILLIS)
                .count();
    }

    private static long backers(long lead, List<ClockSample> group, ToLongFunction<ClockSample> leadOf) {
        return group.stream()
                .filter(sample ->
                        ClockOffset.between(leadOf.applyAsLong(sample), lead).isTolerated())
                .count();
    }

    private static int majorityOf(List<String> nodes) {
        return nodes.size() / 2 + 1;
    }

    private List<ClockSample> samplesOf(List<String> nodes, ClockSample own) {
        List<ClockSample> known = new ArrayList<>(nodes.size());
        for (String node : nodes) {
            (node.equals(peers.self()) ? Optional.of(own) : sampleOf(node)).ifPresent(known::add);
        }
        return known;
    }

    private ClockSample own() {
        long steady = steadyMillis();
        return leaps.read(machine.currentTimeMillis(), steady, samples.values());
    }

    private Optional<ClockSample> sampleOf(String node) {
        long steady = steadyMillis();
        Long asked = askedAtMillis.get(node);
        if (asked == null || steady - asked > REFRESH.toMillis()) {
            firstAskedAtMillis.putIfAbsent(node, steady);
            askedAtMillis.put(node, steady);
            unansweredSinceMillis.putIfAbsent(node, steady);
            var _ = ask(node).thenRun(() -> unansweredSinceMillis.remove(node));
        }
        return Optional.ofNullable(samples.get(node)).filter(sample -> sample.isValid(steady));
    }

    private CompletableFuture<Void> ask(String node) {
        return peers.call(Peers.Lane.CONTROL, node, PeerMethod.CLOCK, new byte[0], REFRESH)
                .thenAccept(answer ->
                        samples.merge(node, decode(ByteBuffer.wrap(answer)), (last, next) -> next.after(last)));
    }

    private static byte[] encode(ClockSample own) {
        return ByteBuffer.allocate(2 * Long.BYTES + 1)
                .putLong(own.atMillis() + own.wallLead())
                .putLong(own.atMillis() + own.guardedLead())
                .put((byte) STANDING_CODES.indexOf(own.standing()))
                .array();
    }

    private ClockSample decode(ByteBuffer answer) {
        // Rounded up, so that the reading stays behind the peer's clock.
        long arrived = Math.ceilDiv(machine.nanoTime(), 1_000_000);
        return new ClockSample(
                answer.getLong() - arrived,
                answer.getLong() - arrived,
                STANDING_CODES.get(answer.get()),
                arrived,
                Long.MIN_VALUE);
    }

    private long steadyMillis() {
        return Math.floorDiv(machine.nanoTime(), 1_000_000);
    }
}
