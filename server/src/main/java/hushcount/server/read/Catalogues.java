package hushcount.server.read;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.read.release.Releases;
import hushcount.server.view.StoredCatalogue;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The catalogue that this node's answers use. While a new one is being copied here, that is the one before it. */
public final class Catalogues {
    /** Each takes about a kilobyte. It is a prime, so that similar ids spread over all places. */
    private static final int REMEMBERED_ITEMS = 16_381;

    private record Opened(CheckedFile content, Catalogue catalogue) {}

    private final Releases releases;
    private final LocalFiles files;
    private volatile @Nullable Opened last;

    public Catalogues(Releases releases, LocalFiles files) {
        this.releases = releases;
        this.files = files;
    }

    public Catalogue current() {
        StoredCatalogue stored = releases.view().schedule().catalogue();
        if (stored == null) {
            last = null;
            return Catalogue.EMPTY;
        }
        return open(stored.file())
                .or(() -> Optional.ofNullable(last)
                        .flatMap(before -> open(before.catalogue.id()))
                        .filter(old -> old.rows() > 0))
                .orElseThrow(
                        () -> new Refusal(
                                503,
                                "This node has no copy of the catalogue yet. Ask another node. If none has one, the operator must store or remove it."));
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
