/** Links between processes: framing, handshakes, TLS and calls. */
@NullMarked
package hushcount.rpc;

import org.jspecify.annotations.NullMarked;
