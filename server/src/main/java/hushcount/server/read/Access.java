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
import hushcount.server.read.chart.Charts;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import hushcount.server.store.LruCache;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The one way from a request to the counts and the catalogue. Endpoints hold neither, and get them from here only as a token may see
 * them, so a new endpoint cannot forget a token's scope.
 */
public final class Access {
    private final Environment env;
    private final Releases releases;
    private final CounterReader counters;
    private final Catalogues catalogues;
    private final RecentLookUps recentLookUps;
    private final Charts charts;
    private final LruCache<FieldValues.Name, List<String>> fieldValues;
    private final LruCache<Ranking.Name, CompletableFuture<Ranking.Answer>> answers;

    public Access(Environment env, Releases releases, CounterReader counters, LocalFiles files) {
        this.env = env;
        this.releases = releases;
        this.counters = counters;
        catalogues = new Catalogues(env, releases, files);
        charts = new Charts(env, env.maxHeapBytes() / 10);
        recentLookUps = new RecentLookUps(env.maxHeapBytes() / 32);
        fieldValues = new LruCache<>(env.maxHeapBytes() / 256);
        answers = new LruCache<>(env.maxHeapBytes() / 32);
    }

    public Catalogue catalogue(Token token) {
        return catalogues.current().within(scopeOf(token, Integer.MAX_VALUE));
    }

    /** Like {@link #listings}, under the embargo that held when the minute was published, however far the cluster has come since. */
    public Listings listingsAsPublished(Token token, int minute, Room room) {
        return listings(scoped(catalogues.current().within(scopeOf(token, minute + 1)), minute, List.of()), room);
    }

    public Names names(Token token, @Nullable List<String> columns, int most, Room room) {
        return new Names(catalogue(token), columns, most, room);
    }

    /** Reads keys by name, at these stops and no others. */
    public LookUps lookUps(Token token, List<Stop> stops, Room room) {
        ScopedCounters scoped = scoped(token, stops);
        return new LookUps(env, scoped, recentLookUps, scoped.editions(), room);
    }

    /** Reads one day's listed keys at a time, up to a minute. */
    public Listings listings(Token token, int minute, Room room) {
        return listings(scoped(catalogue(token), minute, List.of()), room);
    }

    public FieldValues fieldValues(Token token, List<Stop> stops, Room room) {
        ScopedCounters scoped = scoped(token, stops);
        return new FieldValues(stops, scoped.editions().present(), listings(scoped, room), fieldValues);
    }

    public Ranking ranking(Token token, Stop stop, Ranking.Question question, Room room) {
        ScopedCounters scoped = scoped(token, List.of(stop));
        return new Ranking(env, listings(scoped, room), scoped.editions().present(), answers, stop, question);
    }

    private Listings listings(ScopedCounters scoped, Room room) {
        return new Listings(env, scoped, scoped, scoped.editions(), room);
    }

    private ScopedCounters scoped(Token token, List<Stop> stops) {
        return scoped(catalogue(token), stops.getLast().release().minute(), stops);
    }

    private ScopedCounters scoped(Catalogue seen, int lastMinute, List<Stop> stops) {
        CounterReader all = counters.forRequest(lastMinute);
        return new ScopedCounters(all, charts.reader(all, seen), new Editions(seen, stops));
    }

    /** The embargo goes by the cluster's time, which neither this node's clock nor the request can move ahead. */
    private Scope scopeOf(Token token, int latestMinute) {
        return new Scope(
                token.grant().where(),
                seesAhead(token) ? "" : WatchList.timeOf(Math.min(latestMinute, releases.embargoMinute())));
    }

    /** A label's token sees only that label's records, so those are its own. */
    public static boolean seesAhead(Token token) {
        Grant grant = token.grant();
        return token.role() == Role.OPERATOR
                || grant.seesAhead() != null
                || grant.where().containsKey("label");
    }

    /** For working out a person's scope, so it is bound by none. */
    public boolean isInCatalogue(String column, String name) {
        Catalogue whole = catalogues.current();
        return whole.columns().contains(column) && whole.hasRowWith(Map.of(), Map.of(column, name));
    }
}
