/** Single sign-on: talks to OpenID Connect providers, checks their ID tokens, and finds the cluster's token for a person's groups. */
@NullMarked
package hushcount.server.http.signon;

import org.jspecify.annotations.NullMarked;
