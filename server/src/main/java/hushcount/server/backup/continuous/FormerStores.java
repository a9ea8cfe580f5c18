package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.server.bucket.Bucket;
import hushcount.server.control.orders.SettingsHistory;
import hushcount.server.control.orders.SettingsHistory.Departure;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Publication;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes leave of each store that the cluster has moved away from, as soon as that answers. Disks that are put back to before the move
 * know only that store. So it gets the mark of a later release, which halts them, and the controller's file, which says where to go on.
 * For one thread.
 */
final class FormerStores {
    private static final Logger LOG = LoggerFactory.getLogger(FormerStores.class);

    /** Such a store may be gone for good. */
    private static final int LONGEST_TRYING_MINUTES = 30 * Minutes.PER_DAY;

    interface Farewell {
        void leaveSettingsIn(Bucket former, View view) throws IOException;
    }

    /** Adds an entry to the controller's audit log, or throws {@link CompletionException}. */
    interface AuditLog {
        void add(AuditEntry entry);
    }

    private final @Nullable StoreSettings firstStore;
    private final Bucket.Opener buckets;
    private final FolderClaim claim;
    private final ReleaseMarks marks;
    private final Farewell farewell;
    private final AuditLog auditLog;
    private final Set<Departure> withSettings = new HashSet<>();
    private final Set<Departure> finished = new HashSet<>();
    private List<AuditEntry> auditRead = List.of();
    private List<Departure> departures = List.of();

    FormerStores(
            @Nullable StoreSettings firstStore,
            Bucket.Opener buckets,
            FolderClaim claim,
            ReleaseMarks marks,
            Farewell farewell,
            AuditLog auditLog) {
        this.auditLog = auditLog;
        this.firstStore = firstStore;
        this.buckets = buckets;
        this.claim = claim;
        this.marks = marks;
        this.farewell = farewell;
    }

    /** For a cluster that may write. Returns false if a store has failed. */
    boolean takeLeave(ControllerState state) {
        if (!state.audit().equals(auditRead)) {
            auditRead = state.audit();
            departures = SettingsHistory.departuresIn(auditRead, firstStore).stream()
                    .filter(departure ->
                            auditRead.stream().noneMatch(entry -> entry.action().equals(endOf(departure))))
                    .toList();
        }
        StoreSettings present = state.schedule().store();
        boolean allAnswered = true;
        for (Departure departure : departures) {
            if (!finished.contains(departure)
                    && (present == null || !present.address().equals(departure.store()))
                    && state.progress().nextMinute() - departure.minute() < LONGEST_TRYING_MINUTES) {
                allAnswered &= tryToLeave(departure, state.view());
            }
        }
        return allAnswered;
    }

    private boolean tryToLeave(Departure departure, View view) {
        try {
            if (leave(departure, view)) {
                finished.add(departure);
            }
            return true;
        } catch (IOException | CompletionException e) {
            LOG.debug("The former store {} does not know of the move yet", departure.store(), e);
            return false;
        }
    }

    /**
     * Returns whether nothing is left to do. A release that waited for the former store is also on the disks from before the move, so its
     * mark shows nothing. Marks therefore follow until there is one of a minute that began after the move.
     */
    private boolean leave(Departure departure, View view) throws IOException {
        Bucket former = buckets.open(departure.store());
        int marked = marks.newestIn(former);
        if (marked > departure.minute()) {
            // On record, so that no later leader claims the folder again once the operator has emptied it.
            Instant now = Instant.ofEpochMilli(Minutes.startMillis(view.lastMinuteThatHasBegun()));
            auditLog.add(new AuditEntry(now, "cluster", endOf(departure)));
            return true;
        }
        if (!holds(departure, former, view)) {
            return true;
        }
        // Settings without a store would only keep a recovery from the days that are there.
        if (view.schedule().store() != null && !withSettings.contains(departure)) {
            farewell.leaveSettingsIn(former, view);
            withSettings.add(departure);
        }
        Optional<Publication> newest = Optional.ofNullable(view.progress().agreed())
                .or(() -> Optional.ofNullable(view.progress().published()))
                .filter(release -> release.minute() > marked);
        if (newest.isPresent()) {
            marks.put(former, newest.get(), view);
        }
        return false;
    }

    private static String endOf(Departure departure) {
        return "finish the move of " + Minutes.format(departure.minute()) + " away from " + departure.store();
    }

    /**
     * A store may have failed before it had the claim. But a rehearsal must claim none that it knows only from a restored audit log, and
     * after a day an empty folder is one that the operator has cleared.
     */
    private boolean holds(Departure departure, Bucket former, View view) throws IOException {
        return departure.minute()
                        >= Math.max(
                                view.topology().origin().firstMinute(),
                                view.progress().nextMinute() - Minutes.PER_DAY)
                ? claim.tryToHold(view, former) == FolderClaim.Standing.WRITER
                : FolderClaim.isHeldBy(view, former);
    }
}
