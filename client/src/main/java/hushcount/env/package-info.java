/** Time, threads and randomness, which code is handed so that a simulation can stand in for the machine. */
@NullMarked
package hushcount.env;

import org.jspecify.annotations.NullMarked;
