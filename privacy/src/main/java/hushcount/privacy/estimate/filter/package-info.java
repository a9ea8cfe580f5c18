/** The estimator of new days, which scales each 32-minute span of a key by that span's own share of refused events. */
@NullMarked
package hushcount.privacy.estimate.filter;

import org.jspecify.annotations.NullMarked;
