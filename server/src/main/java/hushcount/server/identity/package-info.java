/** What {@code init} fixes: the cluster, its nodes, their folders and the roles of tokens. */
@NullMarked
package hushcount.server.identity;

import org.jspecify.annotations.NullMarked;
