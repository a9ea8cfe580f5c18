/**
 * Makes sure that no salt is used for two different counts of one minute, even if every disk is rolled back unseen. It rests on what
 * running processes hold in memory, which a rollback cannot bring back. Step 7 of docs/internals/privacy-proof.md has the proof.
 */
@NullMarked
package hushcount.server.control.salt;

import org.jspecify.annotations.NullMarked;
