package hushcount.server.counter.file;

/** What a look-up must know of a run before it seeks there, whichever keys it is for. */
public interface RunFacts {
    /** Finds them out anew each time. */
    RunFacts FRESH = new RunFacts() {};

    /** Whether no seek in it would wait for the disk. */
    default boolean isInMemory(Section run) {
        return !run.content().isMapped() || run.content().isLoaded();
    }

    /** See {@link Run#lastOrdinal}. */
    default int lastOrdinal(Section run) {
        return new Run(run).lastOrdinal();
    }
}
