package hushcount.simulation.machine;

/**
 * The hardware of one simulated machine, and the faults that it has just now.
 */
public final class Machine {
    public final String name;
    public final int cores;

    /** 1 for a core like those that {@link Costs} were measured on. */
    public double speed;

    public long memoryBytes = 4L << 30;

    /** The part of the memory that counts as in use. */
    public long residentBytes;

    public long clockErrorMillis;

    /** How far the monotonic clock has jumped in all. */
    public long jumpedNanos;

    /** Since the run began. */
    public final Traffic traffic = new Traffic();

    final Costs costs;
    private Traffic recentTraffic = new Traffic();
    long busyNanos;
    private long takenBusyNanos;

    public Machine(String name, int cores, double speed) {
        this(name, cores, speed, Costs.ROUND);
    }

    public Machine(String name, int cores, double speed, Costs costs) {
        this.costs = costs;
        this.name = name;
        this.cores = cores;
        this.speed = speed;
    }

    /** Since the last call. */
    public Traffic takeRecentTraffic() {
        Traffic taken = recentTraffic;
        recentTraffic = new Traffic();
        return taken;
    }

    /** Since the last call. */
    public long takeBusyNanos() {
        long taken = busyNanos - takenBusyNanos;
        takenBusyNanos = busyNanos;
        return taken;
    }

    void countMessage(int peer, int method) {
        traffic.count(peer, method);
        recentTraffic.count(peer, method);
    }

    void countWork(long nanos) {
        busyNanos += nanos;
    }
}
