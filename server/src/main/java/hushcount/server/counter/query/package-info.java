/** What may be asked of the counters, and their answers. Only published counts appear here. */
@NullMarked
package hushcount.server.counter.query;

import org.jspecify.annotations.NullMarked;
