package hushcount.server.raft;

/**
 * Whether a replica's files are the ones that have held all its past. Two answers with the same number show that no other folder of the
 * node took part in the group in between.
 */
public sealed interface Continuity {
    /** The other members have yet to be asked. */
    record Unchecked() implements Continuity {}

    /** The files are new, damaged, a copy or retired. */
    record Broken() implements Continuity {}

    /** The number changes whenever other files begin to vouch for the replica. The other members have been told of it. */
    record Confirmed(long succession) implements Continuity {}
}
