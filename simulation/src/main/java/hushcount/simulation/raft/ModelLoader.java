package hushcount.simulation.raft;

import hushcount.env.Signal;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.run.RatisRun;
import hushcount.simulation.machine.Costs;
import hushcount.simulation.machine.SimulatedProcess;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Loads the machine of one run, which logs entries and votes meanwhile. */
final class ModelLoader {

    private final SimulatedProcess process;
    private final ReplicaFiles files;
    private final ReplicatedMachine machine;
    private final ModelVoter run;
    private final Gate gate;
    private final Runnable wake;
    private final Signal progress;

    private CompletableFuture<?> loading = CompletableFuture.completedFuture(null);
    private boolean ordered;
    private long loadedIndex = -1;

    /** Runs {@code wake} when a load has ended. */
    ModelLoader(
            SimulatedProcess process,
            ReplicaFiles files,
            ReplicatedMachine machine,
            ModelVoter run,
            Gate gate,
            Runnable wake) {
        this.process = process;
        this.files = files;
        this.machine = machine;
        this.run = run;
        this.gate = gate;
        this.wake = wake;
        progress = new Signal(process);
    }

    long loadedIndex() {
        return loadedIndex;
    }

    /** To be called when an entry is passed, or the gate opens. */
    void goOn() {
        progress.raise();
    }

    void load() {
        if (!ordered) {
            ordered = true;
            loading = run.decides ? loading : CompletableFuture.runAsync(this::loadOrFail, process::spawn);
        }
    }

    void pause() {
        ordered = false;
        goOn();
        loading.join();
    }

    private void loadOrFail() {
        try {
            while (!machine.mayLoad(files.snapshot())) {
                progress.await(run.link.tuning().heartbeat());
                if (!ordered || !run.health.isUp()) {
                    return;
                }
            }
            files.restore(machine);
            loadedIndex = files.snapshotLabel().index();
            replay();
        } catch (IOException | InterruptedException | RuntimeException e) {
            run.health.fail(e);
        }
        wake.run();
    }

    private void replay() throws IOException, InterruptedException {
        while (ordered && run.health.isUp() && !run.decides) {
            if (loadedIndex < run.appliedIndex()) {
                ModelEntry entry = run.log.entry(++loadedIndex);
                process.work(Costs.APPLIED_BYTE * entry.data().length);
                if (entry.isData()) {
                    machine.apply(loadedIndex, entry.data());
                }
            } else if (gate.isOpen() && run.log.lastIndex() - loadedIndex <= RatisRun.HANDOVER_LAG_ENTRIES) {
                run.decides = true;
            } else {
                progress.await(run.link.tuning().heartbeat());
            }
        }
    }
}
