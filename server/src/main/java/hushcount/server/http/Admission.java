package hushcount.server.http;

import hushcount.server.cluster.Refusal;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Bounds the requests of one lane and the memory that they hold. A request larger than the budget runs alone. */
final class Admission {
    private static final Duration FOR_MEMORY = Duration.ofSeconds(3);

    private final int mostRequests;
    private final long budgetBytes;
    private int requests;
    private long usedBytes;

    Admission(int mostRequests, long budgetBytes) {
        this.mostRequests = mostRequests;
        this.budgetBytes = budgetBytes;
    }

    synchronized Ticket enter() {
        if (requests == mostRequests) {
            throw busy();
        }
        requests++;
        return new Ticket();
    }

    private static Refusal busy() {
        return new Refusal(429, "This node has too many such requests in hand. Try again, or ask another node.");
    }

    /** One request's share. */
    final class Ticket implements AutoCloseable {
        private long heldBytes;

        /** Only a request that holds nothing yet waits, so no two can wait for each other. */
        void reserve(long bytes) throws InterruptedException {
            synchronized (Admission.this) {
                long deadline = System.nanoTime() + FOR_MEMORY.toNanos();
                while (usedBytes + bytes > budgetBytes && usedBytes > heldBytes && bytes > 0) {
                    long left = deadline - System.nanoTime();
                    if (heldBytes > 0 || left <= 0) {
                        throw busy();
                    }
                    TimeUnit.NANOSECONDS.timedWait(Admission.this, left);
                }
                usedBytes += bytes;
                heldBytes += bytes;
            }
        }

        void release() {
            synchronized (Admission.this) {
                usedBytes -= heldBytes;
                heldBytes = 0;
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
