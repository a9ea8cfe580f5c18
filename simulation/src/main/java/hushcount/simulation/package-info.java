/** Runs whole clusters from a seed, under faults, and checks the promises. */
@NullMarked
package hushcount.simulation;

import org.jspecify.annotations.NullMarked;
