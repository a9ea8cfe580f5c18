package hushcount.server.http;

import hushcount.server.admin.Refusal;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jetty.server.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a line to the node's log for each read, with the name of its token. A posted body, with its keys, is left out. */
final class ReadLog {
    private static final Logger LOG = LoggerFactory.getLogger(ReadLog.class);
    /** Every open dashboard asks these each second, and they give neither counts nor names. */
    private static final Set<String> POLLS = Set.of("/v1/releases/latest", "/v1/catalogue");

    private static final int MOST_TARGET_CHARACTERS = 2000;
    private static final String READER = "hushcount.reader";

    /** Each holds a thread. That is more than can be under way at once, and few enough to leave ingest its own. */
    static final int MOST_WAITING = 384;

    private final AtomicInteger waiting = new AtomicInteger();

    /** A stream may go on for days, so it gets a line when it opens too. */
    void noteStart(Request request, Route route, String reader) {
        if (route.lane() == RequestClass.STREAM
                || (route.lane() == RequestClass.READ && !POLLS.contains(route.path()))) {
            if (waiting.get() >= MOST_WAITING) {
                throw new Refusal(503, "This node cannot write its log of reads. Ask another node.");
            }
            request.setAttribute(READER, reader);
        }
        if (route.lane() == RequestClass.STREAM) {
            write(request, "opened");
        }
    }

    /** Does nothing for a request that is no read. */
    void write(Request request, Object outcome) {
        if (request.getAttribute(READER) instanceof String name) {
            String target = request.getHttpURI().getPathQuery();
            waiting.incrementAndGet();
            try {
                LOG.info(
                        "{} {} {} {}",
                        name,
                        outcome,
                        request.getMethod(),
                        target.substring(0, Math.min(target.length(), MOST_TARGET_CHARACTERS)));
            } finally {
                waiting.decrementAndGet();
            }
        }
    }
}
