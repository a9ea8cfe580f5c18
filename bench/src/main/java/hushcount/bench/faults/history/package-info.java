/** The record of all that clients sent and were told, and the rules that it is judged by. */
@NullMarked
package hushcount.bench.faults.history;

import org.jspecify.annotations.NullMarked;
