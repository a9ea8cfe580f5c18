/** The analyst's commands. */
@NullMarked
package hushcount.cli.read;

import org.jspecify.annotations.NullMarked;
