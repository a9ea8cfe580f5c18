/** Creates a cluster's files and runs one node from them. */
@NullMarked
package hushcount.cli.setup;

import org.jspecify.annotations.NullMarked;
