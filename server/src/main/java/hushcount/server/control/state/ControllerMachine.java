package hushcount.server.control.state;

import hushcount.formats.Json;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies {@link Change}s. The answer is one byte: 1 if the change took effect. */
public final class ControllerMachine implements ReplicatedMachine {
    /** The controller's Raft group. */
    public static final long GROUP = 0;

    private static final FileFormat FORMAT = new FileFormat("HCCS", 1);
    private static final String FILE = "state";
    private static final byte ENTRY_VERSION = 1;

    private final Runnable scheduleChanged;
    private volatile @Nullable ControllerState state;

    /** {@code scheduleChanged} runs while the entry is applied, on every replica. */
    public ControllerMachine(Runnable scheduleChanged) {
        this.scheduleChanged = scheduleChanged;
    }

    public static byte[] encode(Change change) {
        byte[] json = Json.write(change);
        return ByteBuffer.allocate(1 + json.length).put(ENTRY_VERSION).put(json).array();
    }

    /** Null until the cluster is created. */
    public @Nullable ControllerState state() {
        return state;
    }

    @Override
    public byte[] apply(long index, byte[] entry) throws IOException {
        if (entry[0] != ENTRY_VERSION) {
            throw new IOException("the controller's log holds an entry of unknown version " + entry[0]);
        }
        ControllerState before = state;
        Optional<ControllerState> next =
                Json.MAPPER.readValue(entry, 1, entry.length - 1, Change.class).applyTo(before);
        next.ifPresent(changed -> state = changed);
        if (before != null
                && next.orElse(before).schedule().version() != before.schedule().version()) {
            scheduleChanged.run();
        }
        return new byte[] {(byte) (next.isPresent() ? 1 : 0)};
    }

    @Override
    public Remainder snapshot(Path directory) {
        ControllerState captured = state;
        return () -> AtomicFile.write(directory.resolve(FILE), FORMAT, Json.write(Optional.ofNullable(captured)));
    }

    @Override
    public void restore(Path directory) throws IOException {
        state = Json.read(AtomicFile.read(directory.resolve(FILE), FORMAT), ControllerState.class);
    }

    @Override
    public void reset() {
        state = null;
    }
}
