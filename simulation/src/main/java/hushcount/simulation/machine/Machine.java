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

    public Machine(String name, int cores, double speed) {
        this.name = name;
        this.cores = cores;
        this.speed = speed;
    }
}
