/** Durable, checksummed files: writing them, copying them between nodes, and keeping room for them. */
@NullMarked
package hushcount.server.store;

import org.jspecify.annotations.NullMarked;
