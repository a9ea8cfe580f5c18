package hushcount.server.view;

/** Gives a node's own large work heap that requests would otherwise count on. */
public interface HeapLender {
    /** For a node that serves no requests. */
    HeapLender UNLIMITED = _ -> () -> {};

    interface Loan extends AutoCloseable {
        @Override
        void close();
    }

    /** May wait for a large request to end, and never refuses. */
    Loan lend(long bytes) throws InterruptedException;
}
