/** The producers, readers and connectors whose calls are recorded while nodes fail. */
@NullMarked
package hushcount.bench.faults.load;

import org.jspecify.annotations.NullMarked;
