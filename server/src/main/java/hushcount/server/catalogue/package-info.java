/** The operator's catalogue and each day's known keys: large public files, of which every node keeps a copy. */
@NullMarked
package hushcount.server.catalogue;

import org.jspecify.annotations.NullMarked;
