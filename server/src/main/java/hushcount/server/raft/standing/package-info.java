/**
 * Who belongs to a group, what each replica says of itself, and the rules that follow from those statements alone: who
 * votes, and how far a restarted replica must catch up.
 */
@NullMarked
package hushcount.server.raft.standing;

import org.jspecify.annotations.NullMarked;
