package hushcount.server.http;

import hushcount.env.Environment;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Where a node's reads wait for its processors. Each size has a queue of its own, so that none waits behind larger ones.
 *
 * @param brief for a millisecond or two of work that needs no counter
 * @param lookUps for some thousands of keys. They use the processor time of the bulk work.
 */
record ReadQueues(Turns brief, Turns lookUps, Turns bulk, Downloads downloads) {
    /** With two, one works while the other waits for the counters or its connection. */
    private static final int FEWEST_DOWNLOADS = 2;

    static ReadQueues forCores(int cores, LongSupplier threadNanos, BooleanSupplier verdictsWait) {
        Turns bulk = new Turns(cores, Environment.SYSTEM, threadNanos, Thread::sleep, verdictsWait);
        return new ReadQueues(
                new Turns(cores, Environment.SYSTEM, threadNanos, Thread::sleep, verdictsWait),
                bulk.withAnotherQueue(),
                bulk,
                new Downloads(Math.max(FEWEST_DOWNLOADS, cores), Turns.FOR_TURN));
    }
}
