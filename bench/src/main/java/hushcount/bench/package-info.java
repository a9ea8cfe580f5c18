/** Benchmarks and the fault checker; not shipped. */
@NullMarked
package hushcount.bench;

import org.jspecify.annotations.NullMarked;
