package hushcount.rpc;

import hushcount.env.Urgency;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * The order in which handshakes get the processor. In a storm most would time out halfway if each waited its turn, so
 * those that have begun go first, and then the newest. Our own new ones take turns with the callers', because when all
 * nodes dial each other, each must also answer.
 */
final class HandshakeQueue {
    enum Stage {
        DIALLING,
        ANSWERING,
        BEGUN
    }

    private static final int FEWEST_STEPS_OF_A_STORM = 16;

    static final HandshakeQueue SHARED = onThreadsNamed("rpc-handshake");

    /** For the producers that call a node. Hundreds wait for one that starts, and would keep it from finding its peers. */
    static final HandshakeQueue FOR_PRODUCERS = onThreadsNamed("rpc-producer-handshake");

    private final Executor threads;
    private final Deque<Runnable> begun = new ArrayDeque<>();
    private final Deque<Runnable> dialling = new ArrayDeque<>();
    private final Deque<Runnable> answering = new ArrayDeque<>();
    private boolean ourTurn;

    HandshakeQueue(Executor threads) {
        this.threads = threads;
    }

    private static HandshakeQueue onThreadsNamed(String name) {
        return new HandshakeQueue(Executors.newFixedThreadPool(
                Math.max(1, Runtime.getRuntime().availableProcessors() / 2), Urgency.BULK.daemons(name)));
    }

    synchronized void add(Stage stage, Runnable step) {
        switch (stage) {
            case DIALLING -> dialling.addFirst(step);
            case ANSWERING -> answering.addFirst(step);
            case BEGUN -> begun.addLast(step);
        }
        threads.execute(() -> {
            urgency().adopt();
            next().run();
        });
    }

    /**
     * A node that has just started has a full core, and verdicts wait for a few handshakes. In a storm, that priority would starve the
     * virtual threads that carry the begun handshakes on.
     */
    synchronized Urgency urgency() {
        return begun.size() + dialling.size() + answering.size() < FEWEST_STEPS_OF_A_STORM
                ? Urgency.VERDICT
                : Urgency.BULK;
    }

    synchronized void remove(Runnable step) {
        Stream.of(begun, dialling, answering).forEach(steps -> steps.remove(step));
    }

    private synchronized Runnable next() {
        if (!begun.isEmpty()) {
            return begun.remove();
        }
        ourTurn = answering.isEmpty() || (!ourTurn && !dialling.isEmpty());
        Deque<Runnable> steps = ourTurn ? dialling : answering;
        return steps.isEmpty() ? () -> {} : steps.remove();
    }
}
