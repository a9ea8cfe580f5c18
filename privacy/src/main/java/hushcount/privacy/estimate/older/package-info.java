/** Versions 1 to 3 of the estimator. They are kept only so that the days which they published read as before. */
@NullMarked
package hushcount.privacy.estimate.older;

import org.jspecify.annotations.NullMarked;
