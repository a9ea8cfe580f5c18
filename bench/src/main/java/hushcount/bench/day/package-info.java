/** Whole days on a test clock, with faults: a conductor moves the clock, producers follow it, and a report checks the counts. */
@NullMarked
package hushcount.bench.day;

import org.jspecify.annotations.NullMarked;
