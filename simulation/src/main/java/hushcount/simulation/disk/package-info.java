/** A simulated disk behind {@code java.nio.file}, which takes time, fills up and forgets what was not synced. */
@NullMarked
package hushcount.simulation.disk;

import org.jspecify.annotations.NullMarked;
