package hushcount.server.control.orders;

import hushcount.formats.Json;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Orders that need no controller wait in the folder that they were given with, until the audit log has them. */
public final class OfflineOrders {
    private static final FileFormat FORMAT = new FileFormat("HCOO", 1);
    private static final String PREFIX = "unaudited-";

    private record Sent(Path file, CompletableFuture<?> logged) {}

    private final NodeDirectory directory;
    private @Nullable Sent sent;

    public OfflineOrders(NodeDirectory directory) {
        this.directory = directory;
    }

    /** To be called before the order takes effect. */
    public void note(Instant time, String node, String action) throws IOException {
        AtomicFile.write(
                directory.root().resolve(PREFIX + time.toEpochMilli()),
                FORMAT,
                Json.write(new AuditEntry(time, "folder of " + node, action)));
    }

    /** Takes one step, without waiting for the controller. An entry may be sent twice. */
    public void handOver(Function<AuditEntry, CompletableFuture<?>> controller) throws IOException {
        Sent last = sent;
        if (last != null && !last.logged().isDone()) {
            return;
        }
        sent = null;
        if (last != null && !last.logged().isCompletedExceptionally()) {
            Directories.deleteTree(last.file());
        }
        for (Path file : Directories.list(directory.root())) {
            if (file.getFileName().toString().matches(PREFIX + "\\d+")) {
                sent = new Sent(file, controller.apply(Json.read(AtomicFile.read(file, FORMAT), AuditEntry.class)));
                return;
            }
        }
    }
}
