/** The privacy officer's commands. */
@NullMarked
package hushcount.cli.privacy;

import org.jspecify.annotations.NullMarked;
