/** Asking a group's nodes one question, and waiting for most of them. */
@NullMarked
package hushcount.server.control.quorum;

import org.jspecify.annotations.NullMarked;
