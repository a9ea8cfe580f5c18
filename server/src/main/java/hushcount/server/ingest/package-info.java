/** The way in: reads events from NDJSON, JSON and CSV, and hands them to the ledgers. */
@NullMarked
package hushcount.server.ingest;

import org.jspecify.annotations.NullMarked;
