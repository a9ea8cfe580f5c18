/** One node's counters alone, between stand-ins for the ledgers and the controller. */
@NullMarked
package hushcount.bench.counter;

import org.jspecify.annotations.NullMarked;
