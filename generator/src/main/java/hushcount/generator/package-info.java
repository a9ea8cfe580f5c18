/** Synthetic listeners. */
@NullMarked
package hushcount.generator;

import org.jspecify.annotations.NullMarked;
