/** The controller's state as every node follows it. */
@NullMarked
package hushcount.server.view;

import org.jspecify.annotations.NullMarked;
