/** Prepares the next day's plan from the day before's releases: its caps and its known keys. */
@NullMarked
package hushcount.server.control.plan;

import org.jspecify.annotations.NullMarked;
