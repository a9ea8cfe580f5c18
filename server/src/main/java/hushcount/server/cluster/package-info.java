/** What the controller tells the nodes, and what they tell it. */
@NullMarked
package hushcount.server.cluster;

import org.jspecify.annotations.NullMarked;
