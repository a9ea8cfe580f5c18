package hushcount.generator.load;

import hushcount.generator.Event;
import hushcount.wire.Verdicts;
import java.util.concurrent.CompletableFuture;

/** One thread's way to the system under load. */
public interface Sender {
    /** The most events that are added before a send, unless the cluster has hundreds of shards. */
    int MOST_EVENTS = 4096;

    /** Spells an event and keeps it. This is the generator's work, which benchmarks leave out. */
    void add(Event event);

    /** Hands over the events added since the last call, and may block. This is the work of the system under load. */
    CompletableFuture<Verdicts> send() throws InterruptedException;
}
