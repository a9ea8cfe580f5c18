package hushcount.cli.plan;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Shares numbered tasks among the common pool's threads, each with a state of its own. */
final class Workers {
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    private Workers() {}

    /** Runs tasks 0 to {@code tasks - 1}, handed out {@code batch} at a time, and returns the threads' states. */
    static <S> List<S> run(int tasks, int batch, Supplier<S> newState, ObjIntConsumer<S> task) {
        AtomicInteger next = new AtomicInteger();
        return IntStream.range(0, THREADS)
                .parallel()
                .mapToObj(_ -> {
                    S state = newState.get();
                    for (int first = next.getAndAdd(batch); first < tasks; first = next.getAndAdd(batch)) {
                        for (int index = first; index < Math.min(tasks, first + batch); index++) {
                            task.accept(state, index);
                        }
                    }
                    return state;
                })
                .toList();
    }
}
