/** Times each way of using a cluster, on small and large inputs. */
@NullMarked
package hushcount.bench.interfaces;

import org.jspecify.annotations.NullMarked;
