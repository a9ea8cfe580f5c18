/** The life of a day: which minute may be published, when a day is given up, and when it expires. */
@NullMarked
package hushcount.server.control.release;

import org.jspecify.annotations.NullMarked;
