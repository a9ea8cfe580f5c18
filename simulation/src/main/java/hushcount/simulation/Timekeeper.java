package hushcount.simulation;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.settings.Lateness;
import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The cluster's time as its users know it. On a test cluster it also moves the clock, a minute every few seconds. */
final class Timekeeper {
    private final World world;
    private final Cluster cluster;
    private long askedMillis;
    private long confirmedMillis;
    private boolean held;
    private final NavigableMap<Long, Lateness> latenessFrom = new TreeMap<>();

    Timekeeper(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        askedMillis = world.scenario.start().toEpochMilli();
        confirmedMillis = askedMillis;
        raiseLateness(Long.MIN_VALUE, cluster.genesis.settings().lateness());
    }

    void raiseLateness(long fromMillis, Lateness lateness) {
        latenessFrom.put(fromMillis, lateness);
    }

    /** When an event of that time becomes late, under the lateness that holds at some time. */
    long lateAfter(long eventMillis, long atMillis) {
        Lateness lateness = latenessFrom.headMap(atMillis, true).lastEntry().getValue();
        long endOfItsDay = Minutes.startMillis(Minutes.firstOf(Minutes.day(Minutes.of(eventMillis)) + 1)) - 1;
        return Math.max(eventMillis + lateness.limit().toMillis(), lateness.wholeDay() ? endOfItsDay : 0);
    }

    /** Every ledger judges by this time or a later one, give or take its leader's lag on the real clock. */
    long leastMillis() {
        return world.scenario.testClock() ? confirmedMillis : world.scheduler.nowMillis();
    }

    /** No ledger may judge by a later time. */
    long mostMillis() {
        return world.scenario.testClock() ? askedMillis : world.scheduler.nowMillis();
    }

    void run(BooleanSupplier goesOn) throws InterruptedException {
        while (world.scenario.testClock() && goesOn.getAsBoolean()) {
            world.sleep(Duration.ofMillis(world.random.nextInt(500, 4000)));
            // A cluster that is down must not find hours gone, or every event that waited would be late.
            if (!held && askedMillis - confirmedMillis < Duration.ofMinutes(3).toMillis()) {
                askedMillis += world.random.nextInt(90_000);
            }
            try {
                set(askedMillis);
            } catch (Refusal refusal) {
                // It is set again in a moment.
            }
        }
    }

    /** Stops the test clock, or lets it go on. */
    void hold(boolean stopped) {
        held = stopped;
    }

    /** Returns once the time has come, on either clock. */
    void reach(long millis) throws InterruptedException {
        if (world.scenario.testClock()) {
            askedMillis = Math.max(askedMillis, millis);
            cluster.insist("the clock", () -> set(askedMillis));
        } else {
            world.sleep(Duration.ofMillis(millis - world.scheduler.nowMillis()));
        }
    }

    private long set(long millis) {
        cluster.orderOnce(new AdminRequest.SetClock(Instant.ofEpochMilli(millis)));
        cluster.any().ask(api -> {
            api.releases().freshView();
            api.services().ledger.awaitTime(millis).get();
            return millis;
        });
        confirmedMillis = Math.max(confirmedMillis, millis);
        return confirmedMillis;
    }
}
