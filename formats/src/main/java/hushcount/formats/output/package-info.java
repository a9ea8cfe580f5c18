/** Writes rows as JSON, NDJSON, CSV and Parquet. */
@NullMarked
package hushcount.formats.output;

import org.jspecify.annotations.NullMarked;
