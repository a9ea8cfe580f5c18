/** Reads records whose schemas a registry keeps. */
@NullMarked
package hushcount.cli.kafka.registry;

import org.jspecify.annotations.NullMarked;
