/** Tells the operator what is wrong, and what to do about it. */
@NullMarked
package hushcount.server.control.status;

import org.jspecify.annotations.NullMarked;
