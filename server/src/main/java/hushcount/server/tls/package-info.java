/** The cluster's own certificate authority, and the TLS context that a node builds from its files. */
@NullMarked
package hushcount.server.tls;

import org.jspecify.annotations.NullMarked;
