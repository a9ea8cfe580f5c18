/** Sends events until each has a verdict. */
@NullMarked
package hushcount.cli.send;

import org.jspecify.annotations.NullMarked;
