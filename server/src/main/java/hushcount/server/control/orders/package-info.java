/** Operators' orders, their audit log, and what restoring a backup does to the controller's state. */
@NullMarked
package hushcount.server.control.orders;

import org.jspecify.annotations.NullMarked;
