/** Every node's side of the controller: finding its leader, following the view, reporting and bearing witness. */
@NullMarked
package hushcount.server.control.link;

import org.jspecify.annotations.NullMarked;
