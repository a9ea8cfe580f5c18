package hushcount.server.control.state;

/**
 * The work of one kind that a node has given to others because it was busier than they were.
 *
 * @param given negative for what it took. It is in {@linkplain Duty#evenWeight even weights}, so that it shrinks as a cluster grows.
 * @param gaveLast its latest shift took work from it
 * @param turns how often it has gone from giving to taking, with no long rest in between
 * @param minute of its latest shift
 */
public record Shift(String node, Duty duty, double given, boolean gaveLast, int turns, int minute) {
    private static final int LONG_REST_MINUTES = 6 * 60;

    public static Shift none(String node, Duty duty) {
        return new Shift(node, duty, 0, false, 0, 0);
    }

    public Shift giving(double evenWeights, int now) {
        return new Shift(node, duty, given + evenWeights, true, turnsAt(now), now);
    }

    public Shift taking(double evenWeights, int now) {
        return new Shift(node, duty, given - evenWeights, false, turnsAt(now) + (gaveLast ? 1 : 0), now);
    }

    private int turnsAt(int now) {
        return now - minute < LONG_REST_MINUTES ? turns : 0;
    }
}
