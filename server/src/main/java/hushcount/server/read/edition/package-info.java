/** What the editions of the catalogue that a request's days were counted with mean for its answer. */
@NullMarked
package hushcount.server.read.edition;

import org.jspecify.annotations.NullMarked;
