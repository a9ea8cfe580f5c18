/** A cluster of processes on this machine. */
@NullMarked
package hushcount.cli.local;

import org.jspecify.annotations.NullMarked;
