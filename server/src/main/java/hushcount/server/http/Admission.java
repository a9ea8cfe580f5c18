package hushcount.server.http;

import hushcount.server.admin.Refusal;
import hushcount.server.view.HeapLender;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the requests of one lane and the memory that they hold. One request at a time may go beyond the budget. It
 * never waits, so requests that wait for each other's memory always get on. When one token has filled the lane, others
 * still get a small share of it each, from a quarter more that is kept for them.
 */
final class Admission {
    private static final Duration FOR_MEMORY = Duration.ofSeconds(3);
    /** Longer than the largest read takes, but no slow download decides whether the node's own work is done. */
    private static final Duration FOR_OVERDRAFT = Duration.ofMinutes(5);

    private static final int KEPT_DIVISOR = 4;
    private static final int SHARE_DIVISOR = 16;

    private final int mostRequests;
    private final long budgetBytes;
    private final long mostRequestBytes;
    private final long leastShareBytes;
    private final Map<String, Share> byToken = new HashMap<>();
    private int requests;
    private long usedBytes;
    private int overdrafts;
    private int waiters;

    private static final class Share {
        int requests;
        long bytes;
    }

    Admission(int mostRequests, long budgetBytes, long mostRequestBytes) {
        this(mostRequests, budgetBytes, mostRequestBytes, 0);
    }

    /** @param leastShareBytes what a token's share must hold to be of any use */
    Admission(int mostRequests, long budgetBytes, long mostRequestBytes, long leastShareBytes) {
        this.leastShareBytes = leastShareBytes;
        this.mostRequests = mostRequests;
        this.budgetBytes = budgetBytes;
        this.mostRequestBytes = mostRequestBytes;
    }

    synchronized Ticket enter(String token) {
        Share share = byToken.getOrDefault(token, new Share());
        if (!fits(requests + 1L, share.requests + 1L, mostRequests, 0)) {
            throw busy();
        }
        requests++;
        share.requests++;
        byToken.put(token, share);
        return new Ticket(token, share);
    }

    /** A loan that the budget cannot hold is the one that goes beyond it, ahead of any request that is not there yet. */
    synchronized HeapLender.Loan lend(long bytes) throws InterruptedException {
        Ticket loan = new Ticket("", new Share());
        if (usedBytes + bytes <= budgetBytes) {
            loan.charge(bytes);
            return loan::release;
        }
        loan.overdraw();
        long deadline = System.nanoTime() + FOR_OVERDRAFT.toNanos();
        try {
            while (overdrafts > 1 && deadline - System.nanoTime() > 0) {
                awaitChange(deadline);
            }
        } catch (InterruptedException e) {
            loan.release();
            throw e;
        }
        return loan::release;
    }

    private void awaitChange(long deadlineNanos) throws InterruptedException {
        waiters++;
        try {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        } finally {
            waiters--;
        }
    }

    private static boolean fits(long ofAll, long ofToken, long limit, long leastShare) {
        return ofAll <= limit
                || (ofToken <= Math.max(leastShare, Math.ceilDiv(limit, SHARE_DIVISOR))
                        && ofAll <= limit + Math.max(leastShare, limit / KEPT_DIVISOR));
    }

    static Refusal busy() {
        return new Refusal(429, "This node has too many such requests in hand. Try again, or ask another node.");
    }

    /** One request's share. */
    final class Ticket implements AutoCloseable {
        private final String token;
        private final Share share;
        private long heldBytes;
        private long budgetedBytes;
        private boolean beyondBudget;
        private CompletableFuture<?> sequel = CompletableFuture.completedFuture(null);
        /** For all its steps together, until it gives its memory back. */
        private long patienceNanos = FOR_MEMORY.toNanos();

        private Ticket(String token, Share share) {
            this.token = token;
            this.share = share;
        }

        void reserve(long bytes) throws InterruptedException {
            heldBytes += bytes;
            if (heldBytes > mostRequestBytes) {
                throw new Refusal(
                        413,
                        "The request is too large for this node's memory, and none of it was taken. Send it in parts.");
            }
            synchronized (Admission.this) {
                long deadline = System.nanoTime() + patienceNanos;
                while (!beyondBudget && !take(bytes)) {
                    if (deadline - System.nanoTime() <= 0) {
                        throw busy();
                    }
                    awaitChange(deadline);
                    patienceNanos = deadline - System.nanoTime();
                }
            }
        }

        private boolean take(long bytes) {
            if (fits(usedBytes + bytes, share.bytes + bytes, budgetBytes, leastShareBytes)) {
                charge(bytes);
                return true;
            }
            if (overdrafts == 0) {
                overdraw();
            }
            return beyondBudget;
        }

        private void overdraw() {
            beyondBudget = true;
            overdrafts++;
            // Otherwise one request that grew in steps would hold the whole budget too.
            charge(-budgetedBytes);
            Admission.this.notifyAll();
        }

        private void charge(long bytes) {
            usedBytes += bytes;
            share.bytes += bytes;
            budgetedBytes += bytes;
        }

        /** Whether another request waits for memory. */
        boolean isInDemand() {
            synchronized (Admission.this) {
                return waiters > 0;
            }
        }

        void release() {
            synchronized (Admission.this) {
                charge(-budgetedBytes);
                overdrafts -= beyondBudget ? 1 : 0;
                heldBytes = 0;
                patienceNanos = FOR_MEMORY.toNanos();
                beyondBudget = false;
                Admission.this.notifyAll();
            }
        }

        /** For work that goes on holding the request's memory if the request gives up waiting for it. */
        void keepUntil(CompletableFuture<?> work) {
            sequel = work;
        }

        @Override
        public void close() {
            var _ = sequel.whenComplete((_, _) -> leave());
        }

        private void leave() {
            synchronized (Admission.this) {
                requests--;
                if (--share.requests == 0) {
                    byToken.remove(token);
                }
                release();
            }
        }
    }
}
