/** A local cluster with simulated listeners. */
@NullMarked
package hushcount.cli.demo;

import org.jspecify.annotations.NullMarked;
