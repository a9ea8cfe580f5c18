/** Calls between nodes, over mutual TLS. */
@NullMarked
package hushcount.server.peer;

import org.jspecify.annotations.NullMarked;
