/** A cluster's settings, and their TOML file. */
@NullMarked
package hushcount.server.settings;

import org.jspecify.annotations.NullMarked;
