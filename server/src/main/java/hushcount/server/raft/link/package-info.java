/** One group's messages to its replicas on other nodes. */
@NullMarked
package hushcount.server.raft.link;

import org.jspecify.annotations.NullMarked;
