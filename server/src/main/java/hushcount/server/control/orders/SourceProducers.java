package hushcount.server.control.orders;

import hushcount.wire.Watermark;
import hushcount.wire.Watermark.Reach;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/** The running producers of one source. It has come as far as the slowest of them, and nowhere while a part of it has no reader. */
final class SourceProducers {
    /** Six of a client's periods. */
    static final long SILENT_MILLIS = Duration.ofSeconds(30).toMillis();

    private record Word(Reach reach, long heardSteadyMillis) {}

    private final Map<Long, Word> newest = new HashMap<>();
    /** One has died, and the source has passed no time since. A run that fails at its start must not put it to rest. */
    private boolean isStranded;

    SourceProducers(boolean mayBeStranded) {
        isStranded = mayBeStranded;
    }

    /** Takes a watermark, and tells how many milliseconds the source is behind, if that is known. */
    OptionalLong behindAfter(Watermark watermark, long steadyMillis) {
        isStranded |= newest.values().removeIf(word -> steadyMillis - word.heardSteadyMillis >= SILENT_MILLIS);
        if (newest.size() < SourceWatch.MOST || newest.containsKey(watermark.producer())) {
            newest.put(watermark.producer(), new Word(watermark.reach(), steadyMillis));
        }
        long parts =
                newest.values().stream().mapToLong(word -> word.reach.parts()).sum();
        OptionalLong behind = newest.values().stream().anyMatch(word -> word.reach.allParts() > parts)
                ? OptionalLong.empty()
                : newest.values().stream()
                        .filter(word -> word.reach.isPresumed() || word.reach.parts() > 0)
                        .mapToLong(word -> word.reach.behindMillis() + steadyMillis - word.heardSteadyMillis)
                        .max();
        isStranded &= behind.isEmpty();
        if (watermark.isLast()) {
            newest.remove(watermark.producer());
        }
        return behind;
    }

    boolean haveAllEnded() {
        return newest.isEmpty() && !isStranded;
    }
}
