package hushcount.server.read;

import hushcount.env.Environment;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.catalogue.Scope;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Room;

/**
 * The one way from a request to the counts and the catalogue. Endpoints hold neither, and get them from here only as a token may see
 * them, so a new endpoint cannot forget a token's scope.
 */
public final class Access {
    private final Environment env;
    private final Releases releases;
    private final CounterReader counters;
    private final Catalogues catalogues;

    public Access(Environment env, Releases releases, CounterReader counters, LocalFiles files) {
        this.env = env;
        this.releases = releases;
        this.counters = counters;
        catalogues = new Catalogues(releases, files);
    }

    public Catalogue catalogue(Token token) {
        return catalogues.current().within(scopeOf(token));
    }

    /** Reads keys by name, up to a minute. */
    public LookUps lookUps(Token token, int minute, Room room) {
        Catalogue seen = catalogue(token);
        return new LookUps(env, new ScopedCounters(counters.forRequest(minute), seen), seen, room);
    }

    /** Reads listed keys, up to a minute. */
    public Listings listings(Token token, int minute, Room room) {
        Catalogue seen = catalogue(token);
        return new Listings(env, new ScopedCounters(counters.forRequest(minute), seen), seen, room);
    }

    /** The embargo goes by the minute that is being published, which neither this node's clock nor the request can move ahead. */
    private Scope scopeOf(Token token) {
        Grant grant = token.grant();
        // A label's token sees only that label's records, so those are its own.
        boolean seesAhead = token.role() == Role.OPERATOR
                || grant.seesAhead() != null
                || grant.where().containsKey("label");
        return new Scope(
                grant.where(),
                seesAhead ? "" : WatchList.timeOf(releases.view().progress().nextMinute()));
    }
}
