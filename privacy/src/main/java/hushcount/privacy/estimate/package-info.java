/** Estimates of raw, uncapped events. They follow from published values alone, so they cost no privacy. */
@NullMarked
package hushcount.privacy.estimate;

import org.jspecify.annotations.NullMarked;
