/** Reads events from NDJSON, JSON arrays and CSV, as people save them. */
@NullMarked
package hushcount.formats.input;

import org.jspecify.annotations.NullMarked;
