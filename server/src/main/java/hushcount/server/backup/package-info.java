/** The files of a backup: writing, encrypting and opening them. */
@NullMarked
package hushcount.server.backup;

import org.jspecify.annotations.NullMarked;
