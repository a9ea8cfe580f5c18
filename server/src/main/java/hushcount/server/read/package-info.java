/** What analysts may ask, answered from published counts alone. Its methods block. */
@NullMarked
package hushcount.server.read;

import org.jspecify.annotations.NullMarked;
