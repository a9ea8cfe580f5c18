/**
 * The restart gate, which keeps a replica whose disk may be old from voting until it has caught up, and the watch on
 * which members are alive.
 */
@NullMarked
package hushcount.server.raft.gate;

import org.jspecify.annotations.NullMarked;
