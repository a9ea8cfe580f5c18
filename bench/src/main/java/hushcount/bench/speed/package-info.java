/** The speed benchmarks: a local cluster under open-loop load, alone and beside Flink. */
@NullMarked
package hushcount.bench.speed;

import org.jspecify.annotations.NullMarked;
