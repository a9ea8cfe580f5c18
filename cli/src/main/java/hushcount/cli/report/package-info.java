/** {@code hushcount report}: a label's or an artist's week, as a page and a table that can be sent on. */
@NullMarked
package hushcount.cli.report;

import org.jspecify.annotations.NullMarked;
