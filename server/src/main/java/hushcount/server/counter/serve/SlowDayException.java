package hushcount.server.counter.serve;

/** A counter's word, before it has done any work, that a read must allow more time on this day. */
final class SlowDayException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** As {@link ReadRequest#slowdown}. */
    final int slowdown;

    SlowDayException(int slowdown) {
        super(null, null, false, false);
        this.slowdown = slowdown;
    }
}
