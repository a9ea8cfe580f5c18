package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.privacy.DayPlan;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Sees every view that any node follows, and so every release and every day's plan. */
final class Publications {
    private final World world;
    private final NavigableMap<Integer, Publication> byMinute = new TreeMap<>();
    private final Map<Integer, DayPlan> plans = new HashMap<>();
    private LongSupplier mostMillis = () -> Long.MAX_VALUE;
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
            int oldest = nextMinute == 0 ? view.schedule().firstMinute() : nextMinute;
            maxLagSeconds = Math.max(
                    maxLagSeconds,
                    world.scenario.testClock() ? 0 : Minutes.secondsSinceEnd(oldest, world.scheduler.nowMillis()));
            recentLagSeconds = Math.max(recentLagSeconds, Minutes.secondsSinceEnd(oldest, world.scheduler.nowMillis()));
            nextMinute = minute + 1;
            world.note("Published " + Minutes.format(minute));
        }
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

    private void note(DayPlan plan) {
        DayPlan first = plans.putIfAbsent(plan.day(), plan);
        world.check(
                first == null || first.equals(plan),
                Promise.P5_BUDGET,
                () -> "published " + Minutes.formatDay(plan.day()) + " under two plans, which spends its budget twice");
    }
}
