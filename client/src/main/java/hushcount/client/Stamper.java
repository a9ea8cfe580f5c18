package hushcount.client;

import hushcount.wire.Stamp;

/** The stamp for an engine's next try. All lanes share it, so it outlasts any change of the route. */
final class Stamper {
    private final long producer;
    private long number;

    Stamper(long producer) {
        this.producer = producer;
    }

    Stamp stamp() {
        return new Stamp(producer, number);
    }

    /** Makes every later try outrank one that was given up. */
    void outrank(Stamp givenUp) {
        reach(givenUp.number() + 1);
    }

    void reach(long least) {
        number = Math.max(number, least);
    }
}
