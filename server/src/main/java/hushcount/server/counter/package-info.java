/** The counters, which own keys: they sum the ledgers' rows, keep each key's history, and answer reads. */
@NullMarked
package hushcount.server.counter;

import org.jspecify.annotations.NullMarked;
