package hushcount.bench;

import hushcount.server.catalogue.FrozenCatalogues;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.ledger.protocol.Host;
import hushcount.server.ledger.protocol.Position;
import hushcount.wire.EventColumns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Lets a ledger's copy run on the caller's thread alone, without a node. It erases no day, and its random numbers are all 0. */
public final class InlineHost implements Host {
    public static final long ROOM_FOR_ALL_SLOTS = Long.MAX_VALUE / 4;

    private final Consumer<byte[]> proposals;
    private final long slotAllowance;
    private final Deque<Map.Entry<Task, Task.Kind>> tasks = new ArrayDeque<>();

    private final FrozenCatalogues catalogues;

    public InlineHost(Consumer<byte[]> proposals, long slotAllowance) {
        this(proposals, slotAllowance, _ -> Optional.empty());
    }

    public InlineHost(Consumer<byte[]> proposals, long slotAllowance, LocalFiles files) {
        catalogues = new FrozenCatalogues(files);
        this.proposals = proposals;
        this.slotAllowance = slotAllowance;
    }

    /** Does the reads that a node would give to other threads, and those that follow from them. */
    public void runTasks() {
        runTasks((task, _) -> {
            task.run();
            task.finish();
        });
    }

    /** The same, by a caller that runs and finishes each task itself. */
    public void runTasks(BiConsumer<Task, Task.Kind> runner) {
        for (var task = tasks.poll(); task != null; task = tasks.poll()) {
            runner.accept(task.getKey(), task.getValue());
        }
    }

    @Override
    public void propose(Position position, byte[] entry) {
        proposals.accept(entry);
    }

    @Override
    public void start(Task task, Task.Kind kind) {
        tasks.add(Map.entry(task, kind));
    }

    @Override
    public void filesFailed(IOException cause) {
        throw new UncheckedIOException(cause);
    }

    @Override
    public int firstKeptDay() {
        return 0;
    }

    @Override
    public long slotAllowance() {
        return slotAllowance;
    }

    @Override
    public void findOlderIds(EventColumns events, int[] countedMinutes) {
        Arrays.fill(countedMinutes, -1);
    }

    @Override
    public FrozenCatalogues catalogues() {
        return catalogues;
    }

    @Override
    public long randomLong() {
        return 0;
    }
}
