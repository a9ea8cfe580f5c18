/** Both ends of a read. Exact counts become published ones here, before they reach a message. */
@NullMarked
package hushcount.server.counter.serve;

import org.jspecify.annotations.NullMarked;
