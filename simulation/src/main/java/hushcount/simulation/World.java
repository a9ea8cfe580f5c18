package hushcount.simulation;

import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Network;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** What the parts of one run share. */
final class World {
    final Scenario scenario;
    final Scheduler scheduler;
    final SplittableRandom random;
    final Network network;

    /** Runs the operator, the analysts and the faults, and has none itself. */
    final SimulatedProcess outside;

    /** What becomes of each entry that a ledger's leader proposes. A planted bug replaces it. */
    UnaryOperator<byte[]> ledgerProposals = UnaryOperator.identity();

    /** Until a receipt has halted it, a cluster that was put back serves its old latest release, and counts events that it will lose. */
    boolean isRollbackUnseen;

    final Map<Promise, String> violations = new EnumMap<>(Promise.class);
    private final Consumer<String> journal;

    /** Work that may wait. */
    interface Script {
        void run() throws IOException, InterruptedException;
    }

    World(Scenario scenario, Consumer<String> journal) {
        this.scenario = scenario;
        this.journal = journal;
        scheduler = new Scheduler(scenario.seed(), scenario.start());
        random = scheduler.random();
        network = new Network(scheduler);
        outside = new SimulatedProcess(scheduler, new Machine("outside", 8, 10));
    }

    void note(String text) {
        journal.accept(Instant.ofEpochMilli(scheduler.nowMillis()) + " " + text);
    }

    void check(boolean holds, Promise promise, Supplier<String> evidence) {
        if (!holds && !violations.containsKey(promise)) {
            violations.put(promise, evidence.get());
            note("VIOLATION " + promise + ": " + violations.get(promise));
        }
    }

    <T> T pick(List<T> choices) {
        return pick(random, choices);
    }

    static <T> T pick(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void sleep(Duration time) throws InterruptedException {
        outside.sleep(time);
    }

    /** Short sleeps are as likely as long ones. */
    void sleepUpTo(Duration longest) throws InterruptedException {
        sleep(Duration.ofMillis((long) Math.pow((double) longest.toMillis(), random.nextDouble(0.4, 1))));
    }

    /** Returns whether the condition came true in time. */
    boolean await(Duration patience, BooleanSupplier condition) throws InterruptedException {
        long deadlineNanos = scheduler.nowNanos() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (scheduler.nowNanos() > deadlineNanos) {
                return false;
            }
            sleep(Duration.ofMillis(500));
        }
        return true;
    }

    CompletableFuture<Void> fork(Script script) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        outside.spawn(() -> {
            try {
                script.run();
                done.complete(null);
            } catch (IOException | InterruptedException e) {
                scheduler.fail(e);
            }
        });
        return done;
    }
}
