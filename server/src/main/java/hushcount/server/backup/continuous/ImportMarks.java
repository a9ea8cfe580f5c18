package hushcount.server.backup.continuous;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.backup.DayImport;
import hushcount.server.bucket.Bucket;
import hushcount.server.identity.Genesis;
import hushcount.server.settings.StoreSettings;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import java.io.IOException;
import java.util.Objects;

/** The store's record of imported days: an empty object for each, named by the day and a keyed hash of its count. They stay for good. */
public record ImportMarks(Genesis genesis, Bucket.Opener buckets) implements DayImport.Marks {
    private static final String FOLDER = "imported/";

    private interface Request {
        boolean sendTo(Bucket bucket) throws IOException;
    }

    @Override
    public boolean has(View view, Day count) {
        return ask(view, bucket -> bucket.has(nameOf(count)));
    }

    @Override
    public void requireNoOther(View view, Day count) {
        if (ask(
                view,
                bucket ->
                        bucket.list(prefixOf(count)).keySet().stream().anyMatch(name -> !name.equals(nameOf(count))))) {
            throw new Refusal(
                    409,
                    Minutes.formatDay(count.number())
                            + " cannot be imported: the object store knows of another import of it. A day spends its budget once."
                            + " If the cluster has lost that day, restore it.");
        }
    }

    @Override
    public void put(View view, Day count) {
        // Before, so that a latecomer leaves nothing that would refuse the marked count. After, for one that races.
        requireNoOther(view, count);
        ask(view, bucket -> {
            if (!FolderClaim.isHeldBy(view, bucket)) {
                throw new IOException("its folder is not this cluster's. See `hushcount status`");
            }
            bucket.put(nameOf(count), new byte[0]);
            return true;
        });
        requireNoOther(view, count);
    }

    private boolean ask(View view, Request request) {
        StoreSettings store = view.schedule().store();
        try {
            return store != null && request.sendTo(buckets.open(store.address()));
        } catch (IOException e) {
            throw new Refusal(503, "An import needs the object store, but " + e.getMessage());
        }
    }

    private static String prefixOf(Day count) {
        return FOLDER + Minutes.formatDay(count.number()) + ".";
    }

    private String nameOf(Day count) {
        return prefixOf(count)
                + ReleaseMarks.signed(
                        "import " + StoredDay.nameOf(count) + " "
                                + Objects.requireNonNull(count.closing()).digests().stream()
                                        .toList(),
                        genesis);
    }
}
