/** Many analysts at once, against one-core nodes that also take events. */
@NullMarked
package hushcount.bench.reads;

import org.jspecify.annotations.NullMarked;
