/** Fetches published counts from the counters, and turns them into figures with intervals. */
@NullMarked
package hushcount.server.read.figure;

import org.jspecify.annotations.NullMarked;
