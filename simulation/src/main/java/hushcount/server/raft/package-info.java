/**
 * A model of Ratis for simulated processes. It lies in the product's package to share what is not Ratis's: the timing,
 * the rule of the restart gate, the steps of a change of members, and a replica's directory. It takes no locks, since a
 * simulated thread runs until it waits.
 */
@NullMarked
package hushcount.server.raft;

import org.jspecify.annotations.NullMarked;
