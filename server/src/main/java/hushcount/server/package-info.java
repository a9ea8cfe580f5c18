/** A node: ledger, counter, controller and HTTP. */
@NullMarked
package hushcount.server;

import org.jspecify.annotations.NullMarked;
