/**
 * How a shard judges each event once. Only the leader judges, and it does so before it logs. An entry holds what the events
 * changed, and every copy applies that without judging again. This package has no clock, thread or socket, and reaches files
 * only through a {@link hushcount.server.ledger.files.Reading}.
 *
 * <p>{@link hushcount.server.ledger.protocol.Committed} is what every copy makes of the log, and {@link
 * hushcount.server.ledger.protocol.Judging} is what a leader does ahead of it. Since the leader runs ahead of what is
 * committed, six rules keep the promises:
 *
 * <ol>
 *   <li>Nothing leaves a leader before all that it depends on is committed. Every verdict, a refusal too, waits for an entry
 *       that was made after it, because a deposed leader's state is stale. Rows and files come from committed entries only.
 *   <li>An entry names the state that it was judged on, and a copy applies it only to exactly that state. So a dropped,
 *       repeated or reordered proposal cannot leave a hole.
 *   <li>A leader that cannot be sure that all it has judged will commit drops its open slots, and opens them again from what
 *       is committed. It judges only after an entry of its own epoch has been applied.
 *   <li>Seals, splits, days' rules and try numbers take their place in the same sequence as the events.
 *   <li>Every copy checks that an entry's rows agree with its effects. The files check the caps at each checkpoint.
 *   <li>One listener's events never change another's verdict. Filters only spare reads, and a listener's events are judged in
 *       the order in which they came, however long a look-up takes.
 * </ol>
 *
 * <p>journal/judging-once.md gives the reasons for this design.
 */
@NullMarked
package hushcount.server.ledger.protocol;

import org.jspecify.annotations.NullMarked;
