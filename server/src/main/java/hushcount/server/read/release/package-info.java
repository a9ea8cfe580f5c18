/** Which minutes are published, and how a period or a series divides into days and releases. */
@NullMarked
package hushcount.server.read.release;

import org.jspecify.annotations.NullMarked;
