package hushcount.server.control.state;

import hushcount.server.identity.NodeDirectory;
import hushcount.server.raft.LogEnd;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.StoredReplica;
import hushcount.server.store.Directories;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's files on one node. They may hold the last copy of a day's secret, so a node that leaves the controller
 * keeps them aside until the controller that goes on has shown that it lacks no day.
 */
public final class ControllerCopies {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerCopies.class);

    private final Path present;
    private final Path former;
    private final Supplier<@Nullable View> views;
    private long reviewedVersion;
    private boolean warned;

    public ControllerCopies(NodeDirectory directory, Supplier<@Nullable View> views) {
        present = presentIn(directory);
        former = directory.data().resolve("former-controller");
        this.views = views;
    }

    /** For a stopped node that is to go on alone. */
    public static void requireState(NodeDirectory directory) throws IOException {
        if (!StoredReplica.hasState(presentIn(directory))) {
            throw new IOException(directory.root()
                    + " holds no sound copy of the controller, so going on from it would lose every day's secret. Nothing was"
                    + " changed. Choose a member of the controller that has its data. If there is none, start all members"
                    + " with empty data folders, abandon the day and restore a backup.");
        }
    }

    /** How far a stopped node's copy reaches. */
    public static LogEnd logEnd(NodeDirectory directory) throws IOException {
        return LogEnd.of(StoredReplica.lastEntry(
                new ReplicaFiles(presentIn(directory), GroupLink.ratisIdOf(ControllerMachine.GROUP))));
    }

    /** The replica must be stopped. */
    public void setAside(long rosterVersion) throws IOException {
        if (Files.exists(present)) {
            Path aside = Directories.create(former).resolve(Long.toString(rosterVersion));
            Directories.move(present, aside);
            Directories.syncParentOf(present);
            reviewedVersion = 0;
        }
    }

    /** Deletes what was set aside, if a view of that roster or a later one shows that it is not needed. */
    public void review(long rosterVersion) throws IOException {
        View view = views.get();
        if (view == null
                || view.version() == reviewedVersion
                || view.topology().roster().version() < rosterVersion) {
            return;
        }
        if (!mayLackDays(view)) {
            Directories.deleteTree(former);
        } else if (!warned && Files.exists(former)) {
            warned = true;
            LOG.warn("The controller may lack days that this node's earlier copy has, so that is kept in {}", former);
        }
        reviewedVersion = view.version();
    }

    /** Whether some node may hold the last copy of a closed day, or of its end, that the controller has no record of. */
    public static boolean mayLackDays(View view) {
        return view.progress().halted()
                || rollbackTookWholeDays(view)
                || view.schedule().lost().newestInDoubt(view).isPresent();
    }

    /**
     * Disks outlive a rollback, so giving such days up for readers is not enough to delete them. Each run of unrecorded days ends
     * with one that was abandoned, or on which the cluster was created again. No lost history has closed that one.
     */
    public static boolean rollbackTookWholeDays(View view) {
        List<Integer> unrecorded = view.schedule().unrecordedDays();
        return view.progress().lostThroughMinute() > 0
                && unrecorded.stream()
                        .filter(day -> day >= view.schedule().firstRetainedDay() && unrecorded.contains(day + 1))
                        .anyMatch(day -> view.newestOf(day).isEmpty());
    }

    private static Path presentIn(NodeDirectory directory) {
        return directory.data().resolve("raft").resolve(Long.toString(ControllerMachine.GROUP));
    }
}
