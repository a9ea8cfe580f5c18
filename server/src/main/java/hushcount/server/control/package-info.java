/** The controller's service and its leader's loop, which put the packages below this one to work. */
@NullMarked
package hushcount.server.control;

import org.jspecify.annotations.NullMarked;
