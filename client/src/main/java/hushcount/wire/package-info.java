/** The bytes that clients and nodes exchange, and the request/response layer that carries them. */
@NullMarked
package hushcount.wire;

import org.jspecify.annotations.NullMarked;
