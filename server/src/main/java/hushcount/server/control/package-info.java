/** The controller: membership, placement, day plans and the published minute. */
@NullMarked
package hushcount.server.control;

import org.jspecify.annotations.NullMarked;
