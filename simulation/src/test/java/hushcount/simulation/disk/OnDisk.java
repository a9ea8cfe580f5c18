package hushcount.simulation.disk;

import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import java.io.IOException;
import java.time.Instant;

/** Runs a test's steps where they can wait for a {@link Disk}. */
public final class OnDisk {
    public interface Steps<T> {
        T on(Disk disk) throws IOException;
    }

    private OnDisk() {}

    public static <T> T run(long seed, Steps<T> steps) {
        Scheduler scheduler = new Scheduler(seed, Instant.EPOCH);
        Disk disk = new Disk(scheduler);
        return scheduler.run(new SimulatedProcess(scheduler, new Machine("machine", 1, 1)), () -> steps.on(disk));
    }
}
