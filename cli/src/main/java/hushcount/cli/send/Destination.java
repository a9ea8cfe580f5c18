package hushcount.cli.send;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Where a source puts its records, valid or not. For one thread. */
public interface Destination {
    /** Waits while too much is unanswered. The row may be overwritten once this returns. */
    void add(Row row) throws IOException;

    /** Hears of a record that {@code --where} left out. */
    default void skip() {}

    /** Hears of records that their source lost before they were read. One report stands for them all. */
    default void lose(Refusals.Refused report, long records) throws IOException {
        Progress.note(report.source() + ": " + report.reason());
    }

    /** Passes on what was added. The future completes once all of it, and all before it, is accounted for. */
    CompletableFuture<Receipt> flush() throws IOException;
}
