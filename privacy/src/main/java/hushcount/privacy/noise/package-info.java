/** Derives each key's noise from the day's secret, and turns exact counts into published ones. */
@NullMarked
package hushcount.privacy.noise;

import org.jspecify.annotations.NullMarked;
