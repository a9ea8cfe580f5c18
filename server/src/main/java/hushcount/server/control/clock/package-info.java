/** The time that most of a group's clocks have reached, guarded against one clock's leap. */
@NullMarked
package hushcount.server.control.clock;

import org.jspecify.annotations.NullMarked;
