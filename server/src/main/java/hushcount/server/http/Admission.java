package hushcount.server.http;

import hushcount.server.admin.Refusal;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the requests of one lane and the memory that they hold. One request at a time may go beyond the budget. It
 * never waits, so requests that wait for each other's memory always get on.
 */
final class Admission {
    private static final Duration FOR_MEMORY = Duration.ofSeconds(3);

    private final int mostRequests;
    private final long budgetBytes;
    private final long mostRequestBytes;
    private int requests;
    private long usedBytes;
    private boolean overdrawn;

    Admission(int mostRequests, long budgetBytes, long mostRequestBytes) {
        this.mostRequests = mostRequests;
        this.budgetBytes = budgetBytes;
        this.mostRequestBytes = mostRequestBytes;
    }

    synchronized Ticket enter() {
        if (requests == mostRequests) {
            throw busy();
        }
        requests++;
        return new Ticket();
    }

    static Refusal busy() {
        return new Refusal(429, "This node has too many such requests in hand. Try again, or ask another node.");
    }

    /** One request's share. */
    final class Ticket implements AutoCloseable {
        private long heldBytes;
        private long budgetedBytes;
        private boolean beyondBudget;

        void reserve(long bytes) throws InterruptedException {
            heldBytes += bytes;
            if (heldBytes > mostRequestBytes) {
                throw new Refusal(
                        413,
                        "The request is too large for this node's memory, and none of it was taken. Send it in parts.");
            }
            synchronized (Admission.this) {
                long deadline = System.nanoTime() + FOR_MEMORY.toNanos();
                while (!beyondBudget && !take(bytes)) {
                    if (deadline - System.nanoTime() <= 0) {
                        throw busy();
                    }
                    TimeUnit.NANOSECONDS.timedWait(Admission.this, deadline - System.nanoTime());
                }
            }
        }

        private boolean take(long bytes) {
            if (usedBytes + bytes <= budgetBytes) {
                usedBytes += bytes;
                budgetedBytes += bytes;
                return true;
            }
            beyondBudget = !overdrawn;
            overdrawn = true;
            if (beyondBudget) {
                // Otherwise one request that grew in steps would hold the whole budget too.
                usedBytes -= budgetedBytes;
                budgetedBytes = 0;
                Admission.this.notifyAll();
            }
            return beyondBudget;
        }

        void release() {
            synchronized (Admission.this) {
                usedBytes -= budgetedBytes;
                overdrawn &= !beyondBudget;
                heldBytes = budgetedBytes = 0;
                beyondBudget = false;
                Admission.this.notifyAll();
            }
        }

        @Override
        public void close() {
            synchronized (Admission.this) {
                requests--;
                release();
            }
        }
    }
}
