/** A day's parameters and caps, and the accountant that sets the noise from them. */
@NullMarked
package hushcount.privacy;

import org.jspecify.annotations.NullMarked;
