/** Reads named keys at several releases, and compares their periods. */
@NullMarked
package hushcount.server.read.lookup;

import org.jspecify.annotations.NullMarked;
