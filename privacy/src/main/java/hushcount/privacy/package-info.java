/** A day's parameters, the caps on each listener, and the accountant that sets the noise from them. */
@NullMarked
package hushcount.privacy;

import org.jspecify.annotations.NullMarked;
