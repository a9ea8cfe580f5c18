package hushcount.server.read.figure;

import hushcount.server.read.release.Stop;
import org.jspecify.annotations.Nullable;

/** Adds up distinct keys' changes at a stop. It leaves out hidden keys, and is unknown if any other lacks one. */
public final class Changes {
    private final Stop stop;
    private final FigureSum sum = new FigureSum();
    private boolean unknown;
    private boolean leavesOutKeys;
    private boolean anyShown;
    private boolean delayed;
    private boolean lacksBacklog;
    private long rise;

    public Changes(Stop stop) {
        this.stop = stop;
    }

    public void add(Reading reading) {
        sum.add(reading.change());
        unknown |= reading.lacksChange();
        leavesOutKeys |= stop.period() != null && reading.change() == null && !reading.lacksChange();
        anyShown |= reading.shownInPeriod();
        delayed |= reading.delayed();
        lacksBacklog |= reading.watchLoss().ofChange();
        rise += reading.rise();
    }

    public void addUnknown() {
        unknown = true;
    }

    public boolean isEmpty() {
        return sum.figures() == 0;
    }

    public boolean leavesOutKeys() {
        return leavesOutKeys;
    }

    public boolean anyShown() {
        return anyShown;
    }

    /** Whether any key's period is marked as delayed. */
    public boolean delayed() {
        return delayed;
    }

    /** Whether any key is one of the {@link WatchLosses}. */
    public boolean lacksBacklog() {
        return lacksBacklog;
    }

    public long rise() {
        return rise;
    }

    public @Nullable Figure figure() {
        return unknown ? null : sum.total(roundings());
    }

    /** How many published counts went into it. */
    public long roundings() {
        return sum.figures() * stop.values();
    }
}
