/** Predicts what a budget and caps would give, by running the mechanism over a day of listeners. Not private. */
@NullMarked
package hushcount.cli.plan;

import org.jspecify.annotations.NullMarked;
