/** A folder in an object store, and the client that reaches it by S3's protocol. */
@NullMarked
package hushcount.server.bucket;

import org.jspecify.annotations.NullMarked;
