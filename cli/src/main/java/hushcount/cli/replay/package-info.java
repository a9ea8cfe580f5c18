/** Runs past events through a throw-away cluster. */
@NullMarked
package hushcount.cli.replay;

import org.jspecify.annotations.NullMarked;
