package hushcount.server.control.link;

import hushcount.env.Environment;
import hushcount.privacy.Prices;
import hushcount.server.admin.Refusal;
import hushcount.server.admin.Ticket;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.SharedFiles;
import hushcount.server.control.orders.Protocol;
import hushcount.server.control.quorum.Quorum;
import hushcount.server.store.DiskGuard;
import hushcount.server.view.RealTime;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the catalogue as a shared file, which the controller names once most of its nodes have it. */
public record SharedCatalogue(Environment env, SharedFiles files, ControllerLink controller, DiskGuard disk)
        implements CatalogueStore {
    private static final Duration FOR_THE_PLAN = Duration.ofSeconds(20);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    @Override
    public Optional<CheckedFile> content(String id) {
        return files.content(id);
    }

    @Override
    public Optional<Prices> priceTable(String file) {
        return files.priceTable(file);
    }

    @Override
    public void share(byte[] content) throws IOException {
        try {
            copyToController(files.add(content), SharedFiles.Need.RELEASES);
        } catch (CompletionException e) {
            throw new IOException("most of the controller's nodes must be up, with room on their disks", e);
        }
    }

    private void copyToController(String id, SharedFiles.Need need) {
        List<String> members =
                controller.freshView().join().topology().roster().controller().members();
        Quorum.of(members, node -> files.copyTo(node, id, need)).join();
    }

    @Override
    public Path scratch() {
        return files.draft();
    }

    @Override
    public void requireRoom(long bytes) {
        if (bytes > SharedFiles.SMALL_BYTES && !disk.hasRoom()) {
            throw new Refusal(
                    413,
                    "The catalogue was not stored: it would leave this node's disk no room for events. 'admin catalogue remove --forget' needs none.");
        }
    }

    @Override
    public void store(String operator, @Nullable Instant restoredFrom, Supplier<@Nullable Ticket> ticket, Draft draft)
            throws IOException {
        Path path = files.draft();
        try {
            View before = restoredFrom == null
                    ? viewAfterPlanning()
                    : controller.freshView().join();
            boolean expectsNoEditions =
                    restoredFrom == null && before.schedule().frozenCatalogues().isEmpty();

            draft.writeTo(path);
            requireRoom(Files.size(path));
            String id = files.add(path);
            copyToController(id, SharedFiles.Need.READS);
            controller
                    .store(new Protocol.NewCatalogue(operator, id, restoredFrom, ticket.get(), expectsNoEditions))
                    .join();
            // This node must read the new one from its answer on.
            controller.freshView().join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof Refusal refusal) {
                throw refusal;
            }
            throw new Refusal(
                    503,
                    "The catalogue may not be stored: most of the controller's nodes must be up, with room on their disks. Send it again.");
        } finally {
            Files.deleteIfExists(path);
        }
    }

    /** Most plans take moments, and the controller refuses a change meanwhile. */
    private View viewAfterPlanning() {
        long deadline = env.nanoTime() + FOR_THE_PLAN.toNanos();
        View view = controller.freshView().join();
        while (isBeingPlanned(view)
                && env.nanoTime() - deadline < 0
                && !Thread.currentThread().isInterrupted()) {
            env.parkNanos(BETWEEN_LOOKS.toNanos());
            view = controller.freshView().join();
        }
        return view;
    }

    private boolean isBeingPlanned(View view) {
        RealTime now = controller.clusterTime(view, env);
        return now.isKnown() && view.plansWithCatalogueAt(now.latestMillis());
    }
}
