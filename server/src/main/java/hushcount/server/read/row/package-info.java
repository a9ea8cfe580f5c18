/** The columns and rows of answers. */
@NullMarked
package hushcount.server.read.row;

import org.jspecify.annotations.NullMarked;
