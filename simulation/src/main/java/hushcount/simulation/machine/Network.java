package hushcount.simulation.machine;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The links between machines, and their faults. Machines are known by their names. */
public final class Network {
    private static final long LATENCY_NANOS = 150_000;

    /** Of a link of about 2 Gbit/s. */
    private static final long NANOS_PER_BYTE = 4;

    private record Link(String from, String to) {}

    private record Calls(String from, int method) {}

    private final Scheduler scheduler;
    private final Map<String, Endpoint> listening = new LinkedHashMap<>();
    private final Set<Link> cut = new HashSet<>();
    private final Set<Link> undialled = new HashSet<>();
    private final Set<Calls> lostCalls = new HashSet<>();
    private final Map<String, Long> longestDelayNanos = new HashMap<>();
    private double lossChance;
    private int endpoints;

    public Network(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Connects a process, in the place of any earlier one on its machine. */
    public Endpoint attach(SimulatedProcess process) {
        Endpoint earlier = listening.get(process.machine().name);
        Endpoint endpoint = new Endpoint(
                scheduler, this, process, endpoints++, earlier == null ? listening.size() : earlier.machineNumber);
        listening.put(endpoint.self(), endpoint);
        return endpoint;
    }

    public List<String> machines() {
        return List.copyOf(listening.keySet());
    }

    /** Loses all that the first machines send to the second. */
    public void cut(Collection<String> from, Collection<String> to) {
        from.forEach(sender -> to.forEach(receiver -> cut.add(new Link(sender, receiver))));
    }

    /** Loses these machines' calls to one, as a firewall does. Their answers to its own calls arrive. */
    public void dropDials(Collection<String> from, String to) {
        from.stream().filter(caller -> !caller.equals(to)).forEach(caller -> undialled.add(new Link(caller, to)));
    }

    /** Loses these machines' calls of one method, as a link may that works only now and then. */
    public void dropCalls(Collection<String> from, int method) {
        from.forEach(caller -> lostCalls.add(new Calls(caller, method)));
    }

    /** Holds up each message to or from the machine by a random time. */
    public void delay(String machine, Duration longest) {
        longestDelayNanos.put(machine, longest.toNanos());
    }

    /** Loses this share of all messages, as connections that break do. */
    public void lose(double share) {
        lossChance = share;
    }

    public void heal() {
        cut.clear();
        undialled.clear();
        lostCalls.clear();
        longestDelayNanos.clear();
        lossChance = 0;
    }

    @Nullable
    Endpoint find(String machine) {
        return listening.get(machine);
    }

    boolean losesCall(String from, String to, int method) {
        return loses(from, to)
                || (!undialled.isEmpty() && undialled.contains(new Link(from, to)))
                || (!lostCalls.isEmpty() && lostCalls.contains(new Calls(from, method)));
    }

    boolean loses(String from, String to) {
        return !from.equals(to)
                && ((!cut.isEmpty() && cut.contains(new Link(from, to)))
                        || (lossChance > 0 && scheduler.random().nextDouble() < lossChance));
    }

    long transitNanos(String from, String to, int bytes) {
        if (from.equals(to)) {
            return 0;
        }
        long spread = LATENCY_NANOS;
        if (!longestDelayNanos.isEmpty()) {
            spread += longestDelayNanos.getOrDefault(from, 0L) + longestDelayNanos.getOrDefault(to, 0L);
        }
        return LATENCY_NANOS + bytes * NANOS_PER_BYTE + scheduler.random().nextLong(spread);
    }
}
