package hushcount.cli.send;

import hushcount.cli.api.Failure;
import hushcount.wire.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a connector that was given no place for refusals keeps the records that should have counted, since its offsets pass them. To
 * stop at one instead would let a single listener's stray time end everybody's counts. The file is made only when it is needed.
 */
final class LostRecords implements Refusals {
    static final Path FILE = Path.of("hushcount-refused.ndjson");

    private static final Set<String> LOST =
            Set.of(Verdict.LATE.status(), Verdict.EARLY.status(), Verdict.INVALID.status());

    private final Path path;
    private final Refusals shown = new RefusalSamples("");
    private volatile @Nullable Refusals file;

    /** Fails now if the file could not be made, or else one listener's record would decide when the connector stops. */
    LostRecords(Path path) {
        Path whole = path.toAbsolutePath();
        if (!Files.isWritable(Files.exists(whole) ? whole : whole.resolveSibling(""))) {
            throw new Failure("records that cannot count would be kept in " + whole
                    + ", which cannot be written. Give --refused or --refused-topic.");
        }
        this.path = path;
    }

    @Override
    public boolean needsRecords() {
        return true;
    }

    @Override
    public boolean excusesLosses() {
        return false;
    }

    @Override
    public void add(Refused refused) throws IOException {
        shown.add(refused);
        if (LOST.contains(refused.status())) {
            opened().add(refused);
        }
    }

    private Refusals opened() throws IOException {
        Refusals open = file;
        if (open == null) {
            open = new RefusalFile(path);
            file = open;
            Progress.note("Late, early and invalid records are kept in " + path.toAbsolutePath()
                    + ", which names listeners. --refused or --refused-topic gives them another place.");
        }
        return open;
    }

    @Override
    public void flush() throws IOException {
        shown.flush();
        fileIfAny().flush();
    }

    @Override
    public void store() throws IOException {
        fileIfAny().store();
    }

    @Override
    public void close() throws IOException {
        fileIfAny().close();
    }

    private Refusals fileIfAny() {
        Refusals open = file;
        return open == null ? shown : open;
    }
}
