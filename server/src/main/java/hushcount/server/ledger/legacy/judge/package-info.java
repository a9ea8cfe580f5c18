/** The state machine of stored formats 1 to 3, which judges logged events. It must go on giving the verdicts that those releases gave. */
@NullMarked
package hushcount.server.ledger.legacy.judge;

import org.jspecify.annotations.NullMarked;
