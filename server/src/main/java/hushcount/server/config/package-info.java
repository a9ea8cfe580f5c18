/** What a node is told before it starts: settings, the cluster's genesis and its own identity. */
@NullMarked
package hushcount.server.config;

import org.jspecify.annotations.NullMarked;
