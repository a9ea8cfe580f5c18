/** Reaches a Kafka cluster. */
@NullMarked
package hushcount.cli.kafka;

import org.jspecify.annotations.NullMarked;
