package hushcount.server.admin;

/**
 * Why a copy of a ledger shard cannot work. Decisions go by the reason alone.
 *
 * @param text for the operator
 */
public record LedgerTrouble(Reason reason, String text) {
    public enum Reason {
        /** Its Raft replica is stopped, waits at the restart gate, or has damaged or missing files. */
        REPLICA,
        LACKS_DISK,
        LACKS_MEMORY_TO_LOAD,
        LACKS_MEMORY_TO_JUDGE,
        /** It was named as the survivor of a rescue, and has failed its check. */
        LACKS_WHAT_WAS_PUBLISHED,
        /** It has charged caps under another plan than the controller's. */
        OTHER_PLAN
    }
}
