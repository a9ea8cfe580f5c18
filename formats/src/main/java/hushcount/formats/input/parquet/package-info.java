/** Reads Parquet, as the lines of JSON that the other readers take. */
@NullMarked
package hushcount.formats.input.parquet;

import org.jspecify.annotations.NullMarked;
