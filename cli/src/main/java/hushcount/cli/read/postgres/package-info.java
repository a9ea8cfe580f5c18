/** Keeps the published figures of one key in PostgreSQL, for {@code export --to jdbc:postgresql://…}. */
@NullMarked
package hushcount.cli.read.postgres;

import org.jspecify.annotations.NullMarked;
