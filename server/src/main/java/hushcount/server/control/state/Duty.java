package hushcount.server.control.state;

import hushcount.server.view.Topology;

/** A kind of work that can go from one node to another. */
public enum Duty {
    /** Beyond holding the copy. */
    LEAD,
    LEDGER_COPY,
    COUNTER_COPY;

    /** What each node would have if each shard had one copy: a share of the listeners, or a number of counter shards. */
    public double evenWeight(Topology topology) {
        return (this == COUNTER_COPY ? topology.counters().size() : 1.0)
                / topology.roster().nodes().size();
    }
}
