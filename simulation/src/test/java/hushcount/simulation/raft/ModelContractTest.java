package hushcount.simulation.raft;

import hushcount.server.raft.gate.CopiedFolderTest;
import hushcount.server.raft.gate.GateTest;
import hushcount.server.raft.gate.UnreachableFloorTest;
import hushcount.server.raft.host.ElectionDuringMoveTest;
import hushcount.server.raft.host.LeaderlessMoveTest;
import hushcount.server.raft.host.MembersTest;
import hushcount.server.raft.host.PutOffLoadTest;
import hushcount.server.raft.host.RaftContract;
import hushcount.server.raft.host.ReplicationTest;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.ShrinkTest;
import hushcount.server.raft.run.LoadingTest;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import java.lang.reflect.Method;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Holds the model of Raft to the tests that Ratis passes. They run one at a time, since through a library's shared lock
 * one simulation would wake another's threads.
 */
@Isolated
@ExtendWith(ModelContractTest.OnTheModel.class)
class ModelContractTest {
    @Nested
    class Replication extends ReplicationTest {}

    @Nested
    class Members extends MembersTest {}

    @Nested
    class ElectionDuringMove extends ElectionDuringMoveTest {}

    @Nested
    class LeaderlessMove extends LeaderlessMoveTest {}

    @Nested
    class RestartGate extends GateTest {}

    @Nested
    class UnreachableFloor extends UnreachableFloorTest {}

    @Nested
    class Shrink extends ShrinkTest {}

    @Nested
    class CopiedFolder extends CopiedFolderTest {}

    @Nested
    class PutOffLoad extends PutOffLoadTest {}

    @Nested
    class Loading extends LoadingTest {}

    /** Runs a test's body on a simulated thread, with a simulated disk. */
    static final class OnTheModel implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            Scheduler scheduler = new Scheduler(1, Instant.EPOCH);
            SimulatedProcess process = new SimulatedProcess(scheduler, new Machine("all", 8, 1));
            ((RaftContract) context.getRequiredTestInstance()).rig = new Rig(
                    process,
                    new Disk(scheduler).mount(),
                    (disk, peers, copier, tuning) -> new ModelHost(process, disk, peers, copier, tuning));
            Optional<Throwable> failure = scheduler.run(process, () -> {
                try {
                    test.proceed();
                    return Optional.empty();
                } catch (Throwable thrown) {
                    return Optional.of(thrown);
                }
            });
            if (failure.isPresent()) {
                throw failure.get();
            }
        }

        @Override
        public void interceptTestTemplateMethod(
                Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
                throws Throwable {
            interceptTestMethod(test, call, context);
        }
    }
}
