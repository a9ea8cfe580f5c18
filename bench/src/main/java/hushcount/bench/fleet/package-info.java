/** Runs on many machines that share nothing but the cluster: each leaves a small file, and a report merges them. */
@NullMarked
package hushcount.bench.fleet;

import org.jspecify.annotations.NullMarked;
