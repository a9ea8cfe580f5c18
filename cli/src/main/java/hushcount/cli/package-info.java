/** The hushcount command. */
@NullMarked
package hushcount.cli;

import org.jspecify.annotations.NullMarked;
