/** The backup that a cluster keeps of itself in an object store. The controller's leader directs it, and the counters' nodes move the data. */
@NullMarked
package hushcount.server.backup.continuous;

import org.jspecify.annotations.NullMarked;
