/** How commands reach a cluster, and how they fail. */
@NullMarked
package hushcount.cli.api;

import org.jspecify.annotations.NullMarked;
