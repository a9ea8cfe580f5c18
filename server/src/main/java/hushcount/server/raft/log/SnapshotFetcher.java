package hushcount.server.raft.log;

import hushcount.env.Urgency;
import hushcount.rpc.RpcException;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileCopier;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the snapshot that a leader has offered, on a thread of its own. */
public final class SnapshotFetcher {
    public static final String KIND = "snapshot";
    /** The same files, for a borrower whose last copy of them was damaged or broke off. The lender then checks them. */
    public static final String DOUBTED_KIND = "doubted-snapshot";

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFetcher.class);

    private record Offered(String node, long index) {}

    private record Refused(Offered offer, long bytes) {}

    private final FileCopier copier;
    private final long groupId;
    private final ReplicaFiles files;
    private final ReplicatedMachine machine;
    private final AtomicReference<@Nullable Offered> offered = new AtomicReference<>();
    private @Nullable Thread copying;
    private volatile boolean arrived;
    private volatile @Nullable Refused refused;
    private volatile @Nullable String doubtedNode;

    public SnapshotFetcher(FileCopier copier, long groupId, ReplicaFiles files, ReplicatedMachine machine) {
        this.copier = copier;
        this.groupId = groupId;
        this.files = files;
        this.machine = machine;
    }

    public void offer(String node, long index) {
        offered.set(new Offered(node, index));
    }

    /** Starts a copy if one would help. Returns true, once, when a checked snapshot lies in the incoming directory. */
    public boolean poll(long coveredIndex) {
        if (copying != null) {
            if (copying.isAlive()) {
                return false;
            }
            copying = null;
            return arrived;
        }
        Offered offer = offered.getAndSet(null);
        if (offer != null && offer.index() > coveredIndex) {
            long heldBytes;
            try {
                // On this thread, since it also writes the replica's own snapshots, and a folder that vanishes ends a
                // walk.
                heldBytes = Directories.filesUnder(files.directory()).stream()
                        .filter(file -> !file.startsWith(files.incoming()))
                        .mapToLong(file -> file.toFile().length())
                        .sum();
            } catch (IOException e) {
                LOGGER.warn(
                        "Group {} could not list its files, and waits for the next offer of a snapshot: {}",
                        groupId,
                        e.toString());
                return false;
            }
            arrived = false;
            files.noteFetching(true);
            copying = Urgency.BULK.daemons("raft-" + groupId + "-fetch").newThread(() -> fetch(offer, heldBytes));
            copying.start();
        }
        return false;
    }

    public void cancel() throws InterruptedException {
        if (copying != null) {
            copying.interrupt();
            copying.join();
            copying = null;
        }
    }

    private void fetch(Offered offer, long heldBytes) {
        try {
            Directories.deleteTree(files.incoming());

            Refused last = refused;
            if (last == null || !last.offer().equals(offer) || machine.mayCopy(last.bytes(), heldBytes)) {
                String kind = offer.node().equals(doubtedNode) ? DOUBTED_KIND : KIND;
                doubtedNode = null;
                var room = new FileCopier.Room() {
                    @Override
                    public boolean fits(long bytes) {
                        refused = machine.mayCopy(bytes, heldBytes) ? null : new Refused(offer, bytes);
                        return refused == null;
                    }

                    @Override
                    public void noteWritten(long bytes) {
                        machine.noteCopied(bytes);
                    }
                };
                copier.fetch(
                        offer.node(),
                        kind,
                        Long.toString(groupId),
                        files.incoming(),
                        room,
                        new HeldStateFiles(files, machine));
                arrived = true;
            }
        } catch (IOException e) {
            if (e instanceof DamagedFileException
                    || RpcException.is(RpcException.Kind.REMOTE, Objects.requireNonNullElse(e.getCause(), e))) {
                doubtedNode = offer.node();
            }
            LOGGER.warn("Group {} could not copy the snapshot of {}: {}", groupId, offer.node(), e.toString());
        } finally {
            files.noteFetching(false);
            machine.copyEnded();
        }
    }
}
