/** How fast one {@code send --kafka} works off a topic. */
@NullMarked
package hushcount.bench.connector;

import org.jspecify.annotations.NullMarked;
