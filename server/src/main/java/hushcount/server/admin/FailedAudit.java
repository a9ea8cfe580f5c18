package hushcount.server.admin;

/**
 * A copy has found that a ledger's leader counted more than the caps allow.
 *
 * @param origin the first minute of the ledgers' history that it was found in. Abandoning the day begins a new one.
 * @param finding in words for the operator, which name no listener
 */
public record FailedAudit(int origin, int shard, String finding) {}
