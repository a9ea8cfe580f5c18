/** Records what clients see while faults strike, and judges that record against the promises. */
@NullMarked
package hushcount.bench.faults;

import org.jspecify.annotations.NullMarked;
