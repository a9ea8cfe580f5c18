package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.privacy.noise.Salts;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Sees every view that any node follows, and so every release and every day's plan. */
final class Publications {
    private final World world;
    private final NavigableMap<Integer, Publication> byMinute = new TreeMap<>();
    private final Map<Integer, DayPlan> plans = new HashMap<>();
    private LongSupplier mostMillis = () -> Long.MAX_VALUE;
    /** By day: its newest release whose salts are not known yet. */
    private final NavigableMap<Integer, Publication> withoutSalts = new TreeMap<>();

    private final Map<Integer, Salts> salts = new HashMap<>();
    private List<SimulatedNode> nodes = List.of();
    private int nextMinute;
    private double maxLagSeconds;
    private double recentLagSeconds;
    private long notBeforeMillis;
    private boolean hasSplit;

    Publications(World world) {
        this.world = world;
    }

    /** From now on, no minute may be published before this time has reached its end. */
    void boundBy(LongSupplier millis) {
        mostMillis = millis;
    }

    /** From now on, these nodes' counters are asked for the salts of what is published. */
    void learnSaltsFrom(List<SimulatedNode> all) {
        nodes = all;
    }

    void see(View view) {
        Publication published = view.progress().published();
        notBeforeMillis = Math.max(notBeforeMillis, view.topology().origin().notBeforeMillis());
        hasSplit |= view.topology().ledgers().stream().anyMatch(shard -> shard.parent() != 0);
        if (published == null) {
            return;
        }
        int minute = published.minute();
        Publication first = byMinute.putIfAbsent(minute, published);
        world.check(
                first == null || first.equals(published),
                Promise.P5_BUDGET,
                () -> "published " + Minutes.format(minute) + " twice, with other counts or another secret");
        if (first == null) {
            view.schedule().day(Minutes.day(minute)).ifPresent(day -> note(day.plan()));
            world.check(
                    Minutes.startMillis(minute + 1) <= mostMillis.getAsLong(),
                    Promise.P3_WHOLE_AND_IN_ORDER,
                    () -> "published " + Minutes.format(minute) + " before its end");
        }
        if (minute >= nextMinute) {
            view.schedule()
                    .days()
                    .forEach(day -> view.newestOf(day.number())
                            .filter(newest -> newest.proof().minute() >= nextMinute)
                            .ifPresent(newest -> withoutSalts.put(day.number(), newest.proof())));
            int oldest = nextMinute == 0 ? view.schedule().firstMinute() : nextMinute;
            maxLagSeconds = Math.max(
                    maxLagSeconds,
                    world.scenario.testClock() ? 0 : Minutes.secondsSinceEnd(oldest, world.scheduler.nowMillis()));
            recentLagSeconds = Math.max(recentLagSeconds, Minutes.secondsSinceEnd(oldest, world.scheduler.nowMillis()));
            nextMinute = minute + 1;
            world.note("Published " + Minutes.format(minute));
        }
        withoutSalts.values().removeIf(this::learnSalts);
    }

    /** The minute after the newest that any node has known to be published; 0 before the first. */
    int nextMinute() {
        return nextMinute;
    }

    List<Integer> minutes() {
        return List.copyOf(byMinute.keySet());
    }

    /** Those of the days with a release. */
    Map<Integer, DayPlan> plans() {
        return plans;
    }

    Salts saltsOf(int day) {
        return salts.getOrDefault(day, Salts.NONE);
    }

    /** Without the salt 0, which a day's first seed replaces. */
    int mostSalts() {
        return salts.values().stream()
                .mapToInt(ofDay -> ofDay.count() - 1)
                .max()
                .orElse(0);
    }

    double maxLagSeconds() {
        return maxLagSeconds;
    }

    /** The longest since the last call, that of a release which is still awaited included. For the real clock. */
    double takeRecentLagSeconds() {
        long now = world.scheduler.nowMillis();
        int awaited = Math.max(nextMinute, Minutes.of(world.scenario.start().toEpochMilli()));
        double longest = Math.max(recentLagSeconds, Minutes.secondsSinceEnd(awaited, now));
        recentLagSeconds = 0;
        return longest;
    }

    /** Earlier events are late, since their day was abandoned; 0 if none was. */
    long notBeforeMillis() {
        return notBeforeMillis;
    }

    boolean hasSplit() {
        return hasSplit;
    }

    private boolean learnSalts(Publication published) {
        Optional<Salts> found = nodes.stream()
                .flatMap(node -> node.saltsThrough(published).stream())
                .findFirst();
        found.ifPresent(known -> salts.put(Minutes.day(published.minute()), known));
        return found.isPresent();
    }

    private void note(DayPlan plan) {
        DayPlan first = plans.putIfAbsent(plan.day(), plan);
        world.check(
                first == null || first.equals(plan),
                Promise.P5_BUDGET,
                () -> "published " + Minutes.formatDay(plan.day()) + " under two plans, which spends its budget twice");
    }
}
