/** The HTTP interface, on Jetty: tokens, limits, routes and the dashboard's files. */
@NullMarked
package hushcount.server.http;

import org.jspecify.annotations.NullMarked;
