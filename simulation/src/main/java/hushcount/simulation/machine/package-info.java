/** Simulated time, processors, threads and network. One real thread runs all of it, so nothing here takes a lock. */
@NullMarked
package hushcount.simulation.machine;

import org.jspecify.annotations.NullMarked;
