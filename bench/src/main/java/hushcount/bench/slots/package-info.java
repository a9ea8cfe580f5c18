/** The time and memory that a ledger's slots take over a whole day, on one thread and without files. */
@NullMarked
package hushcount.bench.slots;

import org.jspecify.annotations.NullMarked;
