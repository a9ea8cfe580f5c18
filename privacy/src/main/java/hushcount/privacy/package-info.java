/** Caps, noise, listing and the accountant. */
@NullMarked
package hushcount.privacy;

import org.jspecify.annotations.NullMarked;
