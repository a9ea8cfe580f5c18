package hushcount.server.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the interface.
 *
 * @param path as OpenAPI writes it, with at most one {@code {segment}}
 * @param lane decides who may call it and what it competes with; null if it needs no token and never waits
 */
record Route(String method, String path, @Nullable RequestClass lane, Endpoint endpoint) {
    /** Fills in the answer, or throws a {@link hushcount.server.admin.Refusal}. */
    interface Endpoint {
        void answer(Exchange exchange) throws IOException, InterruptedException;
    }

    static Route get(String path, @Nullable RequestClass lane, Endpoint endpoint) {
        return new Route("GET", path, lane, endpoint);
    }

    static Route post(String path, RequestClass lane, Endpoint endpoint) {
        return new Route("POST", path, lane, endpoint);
    }

    /** The text of the variable segment, empty if there is none, or null if this is not the route's path. */
    @Nullable
    String match(String asked) {
        int open = path.indexOf('{');
        if (open < 0) {
            return path.equals(asked) ? "" : null;
        }
        String tail = path.substring(path.indexOf('}') + 1);
        int end = asked.length() - tail.length();
        boolean fits = end > open && asked.regionMatches(0, path, 0, open) && asked.endsWith(tail);
        return fits && asked.lastIndexOf('/', end - 1) < open ? asked.substring(open, end) : null;
    }
}
