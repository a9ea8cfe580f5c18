/** How minutes and JSON are written everywhere. */
@NullMarked
package hushcount.formats;

import org.jspecify.annotations.NullMarked;
