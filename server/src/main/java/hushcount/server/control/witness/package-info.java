/** Files outside a node's data, by which a cluster notices that its disks were rolled back or copied. */
@NullMarked
package hushcount.server.control.witness;

import org.jspecify.annotations.NullMarked;
