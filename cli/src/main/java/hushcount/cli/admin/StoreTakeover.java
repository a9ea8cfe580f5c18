package hushcount.cli.admin;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;

/** Makes the cluster the writer of its store's folder, and waits until the store shows that. */
record StoreTakeover(Api api) {
    /** A new leader has yet to look into the folder. */
    private static final Duration FOR_FIRST_LOOK = Duration.ofSeconds(10);

    private static final Duration FOR_CLAIM = Duration.ofMinutes(1);

    void run() {
        awaitFirstLook();
        Status seen = await(FOR_FIRST_LOOK, Status::needsStoreTakeover);
        Integer other = seen.otherStoreWriter();
        if (other == null) {
            throw new Failure(
                    "the cluster knows of no other writer of its store's folder. 'hushcount status' says whether it backs up.");
        }
        api.admin(new AdminRequest.TakeOverStore(other));
        if (await(FOR_CLAIM, status -> status.otherStoreWriter() == null).otherStoreWriter() != null) {
            throw new Failure("the order stands, but the store does not show it yet. 'hushcount status' says why.");
        }
        System.out.println("The cluster backs up into its store's folder, and no other does.");
    }

    /** For a cluster whose halt has just ended, and which has yet to find out whose the folder is. */
    Status awaitFirstLook() {
        // Before its first release, a cluster that has the folder shows no sign of that.
        return await(
                api.status().publishedMinute() == null ? FOR_FIRST_LOOK : FOR_CLAIM,
                status -> status.needsStoreTakeover()
                        || status.backedUpMinute() != null
                        || status.problems().stream().anyMatch(problem -> problem.startsWith(Status.STORE_IS_BEHIND)));
    }

    /** Runs a revocation, and then fails if the next recovery would undo it. */
    void requireBackupOf(Parts.Work revocation) throws IOException {
        // First, since the revoked token may be this command's own.
        Status before = api.status();
        revocation.run();
        if (before.problems().contains(Status.NO_BACKUP_WHILE_HALTED)) {
            throw new Failure(
                    "that holds now, but a recovery would undo it, since nothing is backed up until the halt ends. Run 'hushcount admin recover'.");
        }
        if (before.needsStoreTakeover()) {
            throw new Failure(
                    "that holds now, but a recovery would undo it, since nothing is backed up. Unless this is a rehearsal, run 'hushcount admin take-over-store'.");
        }
    }

    private Status await(Duration patience, Predicate<Status> condition) {
        Deadline deadline = Deadline.after(patience);
        Status status = api.status();
        while (!condition.test(status) && !deadline.passed()) {
            Deadline.sleep(AdminCommand.POLL_PAUSE);
            status = api.status();
        }
        return status;
    }
}
