/** The job as a Flink user would write it, fed directly or by Kafka, and measured like hushcount. */
@NullMarked
package hushcount.bench.flink;

import org.jspecify.annotations.NullMarked;
