package hushcount.simulation;

import hushcount.server.peer.PeerMethod;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Traffic;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Reads what the servers do, a minute at a time. */
public final class Meter {
    /** How much more than before an incident a cluster may talk, or its users wait, after it. */
    private static final double TOLERANCE = 1.5;

    /** Trouble must not draw a crowd. */
    private static final int MOST_GROWTH_IN_TROUBLE = 3;

    private static final double TOLERATED_SECONDS = 0.5;
    private static final Map<Integer, String> METHODS = methodNames();

    /**
     * The figures of one stretch of time. Messages are those sent and received, in a second.
     *
     * @param endSeconds since the run began
     * @param lagSeconds the longest that a release was awaited
     * @param mostBusy the share of its core that the busiest server used, of what the events leave
     * @param byMethod of the server with the most messages
     */
    public record Reading(
            long endSeconds,
            double lagSeconds,
            double ackP99Seconds,
            int mostPeers,
            int medianPeers,
            long mostMessages,
            long medianMessages,
            double mostBusy,
            double medianBusy,
            Map<String, Long> byMethod) {}

    private record Usage(Traffic traffic, long busyNanos) {}

    final List<Reading> readings = new ArrayList<>();

    private final Stage stage;
    private long readNanos;

    Meter(Stage stage) {
        this.stage = stage;
    }

    /** Reads each minute until a time of the run, and at that time. */
    void readUntil(Duration end) throws InterruptedException {
        long minute = Duration.ofMinutes(1).toNanos();
        World world = stage.world();
        for (long left; (left = end.toNanos() - world.scheduler.nowNanos()) > minute / 60; ) {
            world.sleep(Duration.ofNanos(left % minute < minute / 60 ? minute + left % minute : left % minute));
            readings.add(read());
            world.note(readings.getLast().toString());
        }
    }

    void checkNoWorseThan(Reading before, Incident incident) {
        Reading worst = Collections.max(readings, Comparator.comparingLong(Reading::mostMessages));
        stage.world()
                .check(
                        worst.mostMessages() <= MOST_GROWTH_IN_TROUBLE * before.mostMessages(),
                        Promise.RECOVERY,
                        () -> incident + " set off a storm: " + worst + ", against " + before);
        Reading after = readings.getLast();
        stage.world()
                .check(
                        after.mostMessages() <= TOLERANCE * before.mostMessages()
                                && after.medianMessages() <= TOLERANCE * before.medianMessages()
                                && after.lagSeconds() <= TOLERANCE * before.lagSeconds() + TOLERATED_SECONDS
                                && after.ackP99Seconds() <= TOLERANCE * before.ackP99Seconds() + TOLERATED_SECONDS,
                        Promise.RECOVERY,
                        () -> incident + " left the cluster worse off: " + after + ", against " + before);
    }

    private Reading read() {
        long now = stage.world().scheduler.nowNanos();
        double seconds = (now - readNanos) / 1e9;
        readNanos = now;
        List<Usage> servers = new ArrayList<>();
        for (SimulatedNode node : stage.all()) {
            Machine machine = node.machine;
            servers.add(new Usage(machine.takeRecentTraffic(), machine.takeBusyNanos()));
        }
        Traffic busiest = servers.stream()
                .map(Usage::traffic)
                .max(Comparator.comparingLong(Traffic::messages))
                .orElseThrow();
        Map<String, Long> byMethod = new TreeMap<>();
        busiest.messagesByMethod()
                .forEach((method, count) ->
                        byMethod.put(METHODS.getOrDefault(method, "method_" + method), Math.round(count / seconds)));
        byMethod.values().removeIf(rate -> rate == 0);
        return new Reading(
                Math.round(now / 1e9),
                rounded(stage.publications().takeRecentLagSeconds()),
                rounded(stage.producers().takeAckP99Seconds()),
                (int) quantile(servers, 1, server -> server.traffic().peers()),
                (int) quantile(servers, 0.5, server -> server.traffic().peers()),
                Math.round(busiest.messages() / seconds),
                Math.round(quantile(servers, 0.5, server -> server.traffic().messages()) / seconds),
                rounded(quantile(servers, 1, Usage::busyNanos) / seconds / 1e9),
                rounded(quantile(servers, 0.5, Usage::busyNanos) / seconds / 1e9),
                byMethod);
    }

    static <T> double quantile(List<T> items, double share, ToDoubleFunction<T> figure) {
        return items.stream()
                .mapToDouble(figure)
                .sorted()
                .skip((long) Math.max(0, share * (items.size() - 1)))
                .findFirst()
                .orElse(0);
    }

    private static double rounded(double figure) {
        return Math.round(figure * 100) / 100.0;
    }

    private static Map<Integer, String> methodNames() {
        Map<Integer, String> names = new HashMap<>(SimulatedNode.PRODUCER_METHODS);
        for (Field method : PeerMethod.class.getFields()) {
            try {
                names.put(method.getInt(null), method.getName().toLowerCase(Locale.ROOT));
            } catch (IllegalAccessException e) {
                throw new LinkageError("a public constant cannot be read", e);
            }
        }
        return names;
    }
}
