/** The ledgers: they own listeners, give each event its verdict, and pass counted keys on to the counters. */
@NullMarked
package hushcount.server.ledger;

import org.jspecify.annotations.NullMarked;
