package hushcount.server.control.state;

/**
 * The work that a node has given to others because it was busier than they were; negative for what it took. Each figure is in even
 * shares: with one shard of each kind for each node, 1 is one lead or one copy.
 */
public record Shift(double leads, double ledgers, double counters) {
    public static final Shift NONE = new Shift(0, 0, 0);

    public Shift plus(Shift other) {
        return new Shift(leads + other.leads, ledgers + other.ledgers, counters + other.counters);
    }
}
