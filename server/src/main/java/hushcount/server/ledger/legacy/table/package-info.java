/** What stored formats 1 to 3 remember of each listener's day, off the heap. */
@NullMarked
package hushcount.server.ledger.legacy.table;

import org.jspecify.annotations.NullMarked;
