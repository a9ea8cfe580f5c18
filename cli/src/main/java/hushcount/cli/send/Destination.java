package hushcount.cli.send;

import hushcount.server.ingest.ParsedEvent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Where a source puts its records, valid or not. For one thread. */
interface Destination {
    /** Waits while too much is unanswered. The event may be overwritten once this returns. */
    void add(String source, ParsedEvent event) throws IOException;

    /** Passes on what was added. The future completes once all of it, and all before it, is accounted for. */
    CompletableFuture<?> flush() throws IOException;
}
