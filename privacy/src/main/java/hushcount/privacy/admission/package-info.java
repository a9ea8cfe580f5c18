/** Decides whether an event fits its listener's caps, and audits such decisions. */
@NullMarked
package hushcount.privacy.admission;

import org.jspecify.annotations.NullMarked;
