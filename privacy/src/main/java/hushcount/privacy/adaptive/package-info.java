/** The caps, prices and known keys that are chosen from earlier releases, and the guarantee that such days add up to. */
@NullMarked
package hushcount.privacy.adaptive;

import org.jspecify.annotations.NullMarked;
