/** The product's feed by itself, on simulated machines, between ledgers and counters that only stand in. */
@NullMarked
package hushcount.simulation.shuffle;

import org.jspecify.annotations.NullMarked;
