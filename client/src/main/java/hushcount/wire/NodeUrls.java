package hushcount.wire;

import java.net.URI;

/** Makes the address of a request from the URL that a user gave for a node. */
public final class NodeUrls {
    private NodeUrls() {}

    /**
     * Keeps the URL's own path, under which a proxy serves the node: without it the token would go to whatever serves the proxy's
     * root. A host loses its final dot, which TLS forbids in a server's name.
     *
     * @param path starts with a slash, and may have a query
     */
    public static URI at(URI node, String path) {
        String authority = node.getRawAuthority().replaceFirst("\\.(?=(:[0-9]*)?$)", "");
        return URI.create(
                node.getScheme() + "://" + authority + node.getRawPath().replaceFirst("/+$", "") + path);
    }
}
