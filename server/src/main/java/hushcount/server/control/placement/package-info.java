/** Decides which nodes hold which shards, and when shards move or split. */
@NullMarked
package hushcount.server.control.placement;

import org.jspecify.annotations.NullMarked;
