package hushcount.server.ledger.files;

/**
 * The sizes at which upkeep falls due. Tests make them tiny; journal/ledger-files.md has the reasons for the defaults.
 *
 * @param runBytes pending effects of a day that are written as a run without waiting for a snapshot, if it has few slots
 * @param leastTailBytes a day's runs may hold so much without a checkpoint, however small its images are
 * @param slotBytes the size above which a checkpoint halves a slot
 * @param mostRuns how many runs a slot's image may lack, since opening the slot takes a read for each
 * @param tailFactor how many times the usual length the tails may have while memory is to spare
 * @param roomToGrow the memory that the node has left for its listeners, as a multiple of what they take now
 * @param quickTailShare the tails' bytes over the images' up to which the node opens all that it leads in good time
 */
public record Limits(
        int runBytes,
        long leastTailBytes,
        long slotBytes,
        int mostRuns,
        int tailFactor,
        double roomToGrow,
        double quickTailShare) {
    public static final Limits DEFAULT = new Limits(4 << 20, 16 << 20, 24 << 20, 256);

    public Limits(int runBytes, long leastTailBytes, long slotBytes, int mostRuns) {
        this(runBytes, leastTailBytes, slotBytes, mostRuns, 1);
    }

    public Limits(int runBytes, long leastTailBytes, long slotBytes, int mostRuns, int tailFactor) {
        this(
                runBytes,
                leastTailBytes,
                slotBytes,
                mostRuns,
                tailFactor,
                Double.POSITIVE_INFINITY,
                Double.POSITIVE_INFINITY);
    }

    public Limits {
        if (runBytes < 1 || leastTailBytes < 1 || slotBytes < 1 || mostRuns < 1 || tailFactor < 1) {
            throw new IllegalArgumentException("limits must be positive");
        }
    }

    Limits withRoomToGrow(double room) {
        return new Limits(runBytes, leastTailBytes, slotBytes, mostRuns, tailFactor, room, quickTailShare);
    }

    Limits withQuickTailShare(double share) {
        return new Limits(runBytes, leastTailBytes, slotBytes, mostRuns, tailFactor, roomToGrow, share);
    }
}
