/** The {@code generate} command. */
@NullMarked
package hushcount.cli.generate;

import org.jspecify.annotations.NullMarked;
