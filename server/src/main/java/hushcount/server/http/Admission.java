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
 * waits only for the {@link SharedHeap}, so requests that wait for each other's memory get on. When one token has filled the lane, others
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
    private final SharedHeap heap;
    private final Object lock;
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
        this(mostRequests, budgetBytes, mostRequestBytes, 0, new SharedHeap(Long.MAX_VALUE));
    }

    /** @param leastShareBytes what a token's share must hold to be of any use */
    Admission(int mostRequests, long budgetBytes, long mostRequestBytes, long leastShareBytes, SharedHeap heap) {
        this.heap = heap;
        lock = heap.lock();
        this.leastShareBytes = leastShareBytes;
        this.mostRequests = mostRequests;
        this.budgetBytes = budgetBytes;
        this.mostRequestBytes = mostRequestBytes;
    }

    Ticket enter(String token) {
        synchronized (lock) {
            Share share = byToken.getOrDefault(token, new Share());
            if (!fits(requests + 1L, share.requests + 1L, mostRequests, 0)) {
                throw busy();
            }
            requests++;
            share.requests++;
            byToken.put(token, share);
            return new Ticket(token, share);
        }
    }

    /** A loan that the budget cannot hold is the one that goes beyond it, ahead of any request that is not there yet. */
    HeapLender.Loan lend(long bytes) throws InterruptedException {
        synchronized (lock) {
            Ticket loan = awaitLoan(bytes);
            // A loan is for the worst case, and can last for minutes. So it leaves room for two small requests.
            loan.hold(Math.max(0, Math.min(bytes, heap.mostBytes() - 2 * leastShareBytes)));
            return loan::release;
        }
    }

    private Ticket awaitLoan(long bytes) throws InterruptedException {
        Ticket loan = new Ticket("", new Share());
        if (usedBytes + bytes <= budgetBytes) {
            loan.charge(bytes);
            return loan;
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
        return loan;
    }

    private void awaitChange(long deadlineNanos) throws InterruptedException {
        waiters++;
        try {
            TimeUnit.NANOSECONDS.timedWait(lock, deadlineNanos - System.nanoTime());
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
            if (heldBytes + bytes > mostRequestBytes) {
                throw new Refusal(
                        413,
                        "The request is too large for this node's memory, and none of it was taken. Send it in parts.");
            }
            synchronized (lock) {
                long deadline = System.nanoTime() + patienceNanos;
                while (!heap.hasRoomFor(bytes) || !(beyondBudget || take(bytes))) {
                    if (deadline - System.nanoTime() <= 0) {
                        throw busy();
                    }
                    awaitChange(deadline);
                    patienceNanos = deadline - System.nanoTime();
                }
                hold(bytes);
            }
        }

        private void hold(long bytes) {
            heldBytes += bytes;
            heap.charge(bytes);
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
            lock.notifyAll();
        }

        private void charge(long bytes) {
            usedBytes += bytes;
            share.bytes += bytes;
            budgetedBytes += bytes;
        }

        /** Whether another request waits for memory. */
        boolean isInDemand() {
            synchronized (lock) {
                return waiters > 0;
            }
        }

        void release() {
            synchronized (lock) {
                charge(-budgetedBytes);
                overdrafts -= beyondBudget ? 1 : 0;
                hold(-heldBytes);
                patienceNanos = FOR_MEMORY.toNanos();
                beyondBudget = false;
                lock.notifyAll();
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
            synchronized (lock) {
                requests--;
                if (--share.requests == 0) {
                    byToken.remove(token);
                }
                release();
            }
        }
    }
}
