/** Measures the mechanism's accuracy, and that of baselines written from their descriptions. */
@NullMarked
package hushcount.bench.accuracy;

import org.jspecify.annotations.NullMarked;
