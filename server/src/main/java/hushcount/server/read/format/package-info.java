/** Writes rows as JSON, NDJSON, CSV and Parquet. */
@NullMarked
package hushcount.server.read.format;

import org.jspecify.annotations.NullMarked;
