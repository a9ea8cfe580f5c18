/** Attacks on the privacy guarantee, through the product's own code: on the published values, and on look-up time. */
@NullMarked
package hushcount.bench.audit;

import org.jspecify.annotations.NullMarked;
