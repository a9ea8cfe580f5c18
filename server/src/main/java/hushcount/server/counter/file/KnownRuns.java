package hushcount.server.counter.file;

import hushcount.env.Clock;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Remembers the {@link RunFacts} of one open log. Asking the system about every page of every run would make a look-up's cost
 * grow with the day. Thread-safe.
 */
public final class KnownRuns implements RunFacts {
    /** A run that was wholly in memory is taken to stay there for so long, unless the one page that is probed has left. */
    private static final long TRUSTED_NANOS = Duration.ofSeconds(1).toNanos();

    /** Spreads the probes evenly over a run of any size. */
    private static final long GOLDEN_STEP = 0x9e37_79b9_7f4a_7c15L;

    private final Clock clock;
    private final AtomicLong probes = new AtomicLong();

    // By a run's address. A log keeps its mappings until it is closed, so no two runs have the same.
    private final Map<Long, Long> inMemoryAtNanos = new ConcurrentHashMap<>();
    private final Map<Long, Integer> lastOrdinals = new ConcurrentHashMap<>();

    public KnownRuns(Clock clock) {
        this.clock = clock;
    }

    @Override
    public boolean isInMemory(Section run) {
        MemorySegment content = run.content();
        if (!content.isMapped()) {
            return true;
        }
        long now = clock.nanoTime();
        Long seen = inMemoryAtNanos.get(content.address());
        if (seen != null
                && now - seen < TRUSTED_NANOS
                && content.asSlice(Math.unsignedMultiplyHigh(probes.addAndGet(GOLDEN_STEP), content.byteSize()), 1)
                        .isLoaded()) {
            return true;
        }
        boolean loaded = content.isLoaded();
        inMemoryAtNanos.compute(content.address(), (_, _) -> loaded ? now : null);
        return loaded;
    }

    @Override
    public int lastOrdinal(Section run) {
        return run.content().isMapped()
                ? lastOrdinals.computeIfAbsent(run.content().address(), _ -> RunFacts.super.lastOrdinal(run))
                : RunFacts.super.lastOrdinal(run);
    }
}
