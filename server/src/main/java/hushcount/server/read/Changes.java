package hushcount.server.read;

import org.jspecify.annotations.Nullable;

/** Adds up distinct keys' changes at a stop. It leaves out hidden keys, and is unknown if any other lacks one. */
final class Changes {
    private final Stop stop;
    private final FigureSum sum = new FigureSum();
    private boolean unknown;
    private boolean anyShown;
    private long rise;

    Changes(Stop stop) {
        this.stop = stop;
    }

    void add(Reading reading) {
        sum.add(reading.change());
        unknown |= reading.lacksChange();
        anyShown |= reading.shownInPeriod();
        rise += reading.rise();
    }

    void addUnknown() {
        unknown = true;
    }

    boolean isEmpty() {
        return sum.figures() == 0;
    }

    boolean anyShown() {
        return anyShown;
    }

    long rise() {
        return rise;
    }

    @Nullable
    Figure figure() {
        return unknown ? null : sum.total(sum.figures() * stop.values());
    }
}
