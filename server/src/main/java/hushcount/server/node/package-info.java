/** One node: every service, wired together. */
@NullMarked
package hushcount.server.node;

import org.jspecify.annotations.NullMarked;
