package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.read.release.Releases;
import hushcount.server.view.StoredCatalogue;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The catalogue that this node's answers use, which is always the one that the view names. An earlier one could show a label a track
 * that has moved to its rival, or an analyst an album that has been put off.
 */
public final class Catalogues {
    /** Each takes about a kilobyte. It is a prime, so that similar ids spread over all places. */
    private static final int REMEMBERED_ITEMS = 16_381;

    /** Reads wait for a copy during this time after the first one missed it. Later ones are sent to other nodes at once. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    private record Opened(CheckedFile content, Catalogue catalogue) {}

    private record Missed(String id, long sinceNanos) {}

    private final Environment env;
    private final Releases releases;
    private final LocalFiles files;
    private volatile @Nullable Opened last;
    private volatile @Nullable Missed missed;

    public Catalogues(Environment env, Releases releases, LocalFiles files) {
        this.env = env;
        this.releases = releases;
        this.files = files;
    }

    public Catalogue current() {
        while (true) {
            StoredCatalogue stored = releases.view().schedule().catalogue();
            if (stored == null) {
                last = null;
                return Catalogue.EMPTY;
            }
            Optional<Catalogue> here = open(stored.file());
            if (here.isPresent()) {
                return here.get();
            }
            if (!waitedFor(stored.file())) {
                throw new Refusal(
                        503,
                        "This node has no copy of the catalogue yet. Ask another node. If none has one, the operator must store or remove it.");
            }
        }
    }

    private boolean waitedFor(String id) {
        Missed first = missed;
        if (first == null || !first.id.equals(id)) {
            first = new Missed(id, env.nanoTime());
            missed = first;
        }
        if (env.nanoTime() - first.sinceNanos >= PATIENCE.toNanos()) {
            return false;
        }
        try {
            env.sleep(BETWEEN_LOOKS);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private Optional<Catalogue> open(String id) {
        Opened before = last;
        return files.content(id).map(content -> {
            if (before != null && before.content.equals(content)) {
                return before.catalogue.reopened(content);
            }
            Catalogue catalogue = Catalogue.read(id, content, REMEMBERED_ITEMS);
            last = new Opened(content, catalogue);
            return catalogue;
        });
    }
}
