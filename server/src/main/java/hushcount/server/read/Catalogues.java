package hushcount.server.read;

import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.read.release.Releases;

/** The catalogue that this node's answers use. While a new one is being copied here, that is the one before it. */
public final class Catalogues {
    private final Releases releases;
    private final LocalFiles files;
    private volatile Catalogue last = Catalogue.EMPTY;

    public Catalogues(Releases releases, LocalFiles files) {
        this.releases = releases;
        this.files = files;
    }

    public Catalogue current() {
        Catalogue before = last;
        Catalogue found = Catalogue.of(releases.view(), files)
                .or(() -> Catalogue.of(before.id(), files).filter(old -> old.rows() > 0))
                .orElseThrow(
                        () -> new Refusal(
                                503,
                                "This node has no copy of the catalogue yet. Ask another node. If none has one, the operator must store or remove it."));
        last = found;
        return found;
    }
}
