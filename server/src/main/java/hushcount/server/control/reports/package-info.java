/** What the controller's leader has heard from the nodes, and how long ago. */
@NullMarked
package hushcount.server.control.reports;

import org.jspecify.annotations.NullMarked;
