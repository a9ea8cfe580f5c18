/**
 * Finishes a day that stored formats 1 to 3 began. Their tables cannot be converted, since their filters cannot be listed. So
 * every copy goes on judging that day as it applies the log, and keeps the day's ids until they pass the horizon.
 */
@NullMarked
package hushcount.server.ledger.legacy;

import org.jspecify.annotations.NullMarked;
