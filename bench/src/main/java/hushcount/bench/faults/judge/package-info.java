/** Checks a recorded history against each promise. */
@NullMarked
package hushcount.bench.faults.judge;

import org.jspecify.annotations.NullMarked;
