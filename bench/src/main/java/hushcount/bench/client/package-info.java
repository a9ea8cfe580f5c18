/** Measures the client library and the RPC layer alone, against stand-in nodes in another process. */
@NullMarked
package hushcount.bench.client;

import org.jspecify.annotations.NullMarked;
