package hushcount.simulation;

/** The cluster has not recovered, so the run cannot go on. */
final class Stuck extends RuntimeException {
    private static final long serialVersionUID = 1;

    Stuck(String evidence) {
        super(evidence);
    }
}
