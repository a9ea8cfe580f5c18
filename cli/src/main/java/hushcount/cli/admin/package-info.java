/** The operator's commands. */
@NullMarked
package hushcount.cli.admin;

import org.jspecify.annotations.NullMarked;
