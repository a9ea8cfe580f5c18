/** The controller's replicated state, the log entries that change it, and its files. */
@NullMarked
package hushcount.server.control.state;

import org.jspecify.annotations.NullMarked;
