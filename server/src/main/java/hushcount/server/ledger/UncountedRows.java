package hushcount.server.ledger;

import hushcount.server.view.RowAllowance;

/** Holds one copy to its part of the {@link RowAllowance}. The rows that it had before the limit began were made while there was room. */
final class UncountedRows {
    private volatile long earlierBytes = Long.MAX_VALUE;

    /**
     * For one thread.
     *
     * @param isLoaded false while its outbox is still being filled from its files
     */
    void measure(RowAllowance allowance, long outboxBytes, boolean isLoaded) {
        earlierBytes = allowance.equals(RowAllowance.UNLIMITED) || !isLoaded
                ? Long.MAX_VALUE
                : Math.min(earlierBytes, outboxBytes);
    }

    /** @param share the shard's, of all listeners */
    boolean leaveRoom(RowAllowance allowance, double share, long outboxBytes) {
        return Math.max(0, outboxBytes - earlierBytes) < share * allowance.bytes();
    }
}
