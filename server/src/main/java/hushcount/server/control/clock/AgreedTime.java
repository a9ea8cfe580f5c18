package hushcount.server.control.clock;

import hushcount.env.Clock;
import hushcount.server.view.RealTime;

/** What this node's peers last told of the real time, carried on by its steady clock. */
public final class AgreedTime {
    private volatile RealTime lead = RealTime.UNKNOWN;

    public void note(RealTime told, Clock machine) {
        if (told.isKnown()) {
            lead = told.plus(-steadyMillis(machine));
        }
    }

    public RealTime now(Clock machine) {
        return lead.plus(steadyMillis(machine));
    }

    private static long steadyMillis(Clock machine) {
        return Math.floorDiv(machine.nanoTime(), 1_000_000);
    }
}
