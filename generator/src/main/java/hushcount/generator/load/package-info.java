/** Sends generated traffic at its own pace, whatever the receiver does, and keeps the score. */
@NullMarked
package hushcount.generator.load;

import org.jspecify.annotations.NullMarked;
