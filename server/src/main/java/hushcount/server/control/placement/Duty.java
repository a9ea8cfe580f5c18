package hushcount.server.control.placement;

import hushcount.server.control.state.Shift;
import hushcount.server.view.Topology;

/** A kind of work that can go from one node to another. */
enum Duty {
    /** Beyond holding the copy. */
    LEAD(1.25),
    LEDGER_COPY(1),
    COUNTER_COPY(0.25);

    /** The processor time that an even share of it roughly takes, beside the other kinds. */
    final double cost;

    Duty(double cost) {
        this.cost = cost;
    }

    /** The weight that each node would have, if each shard had one copy. See {@link Mover.Cargo#weight}. */
    double evenWeight(Topology topology) {
        return (this == COUNTER_COPY ? topology.counters().size() : 1.0)
                / topology.roster().nodes().size();
    }

    double in(Shift shift) {
        return switch (this) {
            case LEAD -> shift.leads();
            case LEDGER_COPY -> shift.ledgers();
            case COUNTER_COPY -> shift.counters();
        };
    }

    Shift shiftOf(double evenShares) {
        return switch (this) {
            case LEAD -> new Shift(evenShares, 0, 0);
            case LEDGER_COPY -> new Shift(0, evenShares, 0);
            case COUNTER_COPY -> new Shift(0, 0, evenShares);
        };
    }
}
