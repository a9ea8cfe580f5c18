/** What nodes and operators ask of the controller, and its answers. */
@NullMarked
package hushcount.server.admin;

import org.jspecify.annotations.NullMarked;
