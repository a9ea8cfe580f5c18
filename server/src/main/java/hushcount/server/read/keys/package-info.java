/** Resolves the keys, groups and catalogue names in a request to one day's keys. */
@NullMarked
package hushcount.server.read.keys;

import org.jspecify.annotations.NullMarked;
