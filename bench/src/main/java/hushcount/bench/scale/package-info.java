/** What a node costs as the cluster grows. */
@NullMarked
package hushcount.bench.scale;

import org.jspecify.annotations.NullMarked;
