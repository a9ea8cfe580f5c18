/**
 * A model of Ratis for simulated processes. It shares with the product what is not Ratis's: the timing, the rule of the
 * restart gate, the steps of a change of members, and a replica's directory. It takes no locks, since a simulated thread
 * runs until it waits.
 */
@NullMarked
package hushcount.simulation.raft;

import org.jspecify.annotations.NullMarked;
