package hushcount.server.peer;

import hushcount.env.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The callers that a port has lately refused for their release. They call many times a second, so each is logged once. */
public final class IncompatibleCallers {
    private static final Logger LOG = LoggerFactory.getLogger(IncompatibleCallers.class);
    private static final Duration MEMORY = Duration.ofSeconds(15);

    private final Clock clock;
    private final String kind;
    private final Map<String, Long> refusedNanos = new TreeMap<>();

    /** The kind of caller is a noun, such as "node". */
    public IncompatibleCallers(Clock clock, String kind) {
        this.clock = clock;
        this.kind = kind;
    }

    public synchronized void refused(String name, String reason) {
        forgetOld();
        if (refusedNanos.put(name, clock.nanoTime()) == null) {
            LOG.error("Refusing {} {}: {}", kind, name, reason);
        }
    }

    /** Each is given like "node n3". */
    public synchronized List<String> recent() {
        forgetOld();
        return refusedNanos.keySet().stream().map(name -> kind + " " + name).toList();
    }

    private void forgetOld() {
        long now = clock.nanoTime();
        refusedNanos.values().removeIf(refused -> now - refused > MEMORY.toNanos());
    }
}
