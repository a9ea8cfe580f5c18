/** The Java client and the wire format. */
@NullMarked
package hushcount.client;

import org.jspecify.annotations.NullMarked;
