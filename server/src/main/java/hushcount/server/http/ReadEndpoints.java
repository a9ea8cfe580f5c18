package hushcount.server.http;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.identity.Ceiling;
import hushcount.server.read.Access;
import hushcount.server.read.FieldValues;
import hushcount.server.read.Listings;
import hushcount.server.read.LookUps;
import hushcount.server.read.PrivacyReport;
import hushcount.server.read.Ranking;
import hushcount.server.read.Selection;
import hushcount.server.read.keys.KeyListBody;
import hushcount.server.read.release.Cadence;
import hushcount.server.read.release.Counted;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Stop;
import hushcount.server.read.release.Timeline;
import hushcount.server.read.row.PeriodStarts;
import hushcount.server.read.row.RowLayout.Extra;
import hushcount.server.read.row.Table;
import hushcount.server.view.ClusterView;
import hushcount.server.view.RealTime;
import hushcount.server.view.View;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The analysts' requests. */
final class ReadEndpoints {
    /** With room for the groups of a top. */
    static final long SMALL_DOWNLOAD_HEAP_BYTES = Listings.PAGES_HEAP_BYTES + (4 << 20);

    private static final int MOST_BODY_MEBIBYTES = 32;
    /** It is read in blocks, which are then joined. */
    private static final int HEAP_PER_BODY_BYTE = 2;

    private static final int USUAL_TOP_ROWS = 10;

    private final ClusterView views;
    private final Releases releases;
    private final Access access;
    private final @Nullable Ceiling ceiling;
    private final PrivacyReport privacy;

    ReadEndpoints(ClusterView views, Releases releases, Access access, @Nullable Ceiling ceiling) {
        this.views = views;
        this.releases = releases;
        this.access = access;
        this.ceiling = ceiling;
        privacy = new PrivacyReport(releases);
    }

    List<Route> routes() {
        return List.of(
                Route.get("/v1/releases/latest", RequestClass.READ, this::latest),
                Route.get("/v1/releases/{minute}/counts", RequestClass.READ, this::download),
                Route.get("/v1/counts", RequestClass.READ, this::lookUpOne),
                Route.post("/v1/counts", RequestClass.READ, this::lookUpMany),
                Route.get("/v1/ratio", RequestClass.READ, this::ratio),
                Route.get("/v1/series", RequestClass.READ, this::series),
                Route.post("/v1/series", RequestClass.READ, this::seriesOfMany),
                Route.post("/v1/movers", RequestClass.READ, this::movers),
                Route.get("/v1/top", RequestClass.READ, this::top),
                Route.get("/v1/risers", RequestClass.READ, this::risers),
                Route.get("/v1/privacy", RequestClass.READ, this::privacy),
                Route.get("/v1/privacy/budget", RequestClass.READ, this::budget));
    }

    private void latest(Exchange exchange) {
        Release latest = releases.latest();
        RealTime now = views.clusterTime(latest.view(), Environment.SYSTEM);
        if (!now.isKnown()) {
            throw new Refusal(
                    503, "This node has not heard the time from its peers yet. Try again, or ask another node.");
        }
        // In doubt the later time, so that a stalled release never passes for a fresh one.
        exchange.reply()
                .header(
                        "Hushcount-Clock",
                        Instant.ofEpochMilli(now.latestMillis()).toString());
        exchange.reply().json(Map.of("minute", Minutes.format(latest.minute())));
    }

    private void download(Exchange exchange) throws IOException, InterruptedException {
        Query query = new Query(exchange, releases.keyFields());
        RowFormat format = query.format(RowFormat.NDJSON);
        Set<Extra> extras = EnumSet.noneOf(Extra.class);
        extras.addAll(query.flag("with_minute") ? Set.of(Extra.MINUTE) : Set.of());
        extras.addAll(query.flag("error_parts") ? Set.of(Extra.ERROR_PARTS) : Set.of());
        boolean asPublished = query.flag("as_published");
        Integer minute = LocalTimes.UTC.release(exchange.segment());
        String since = query.option("since");
        Selection selection = query.selection();
        Release release = release(exchange, minute, selection, since, LocalTimes.UTC);
        Period period = LocalTimes.UTC.since(since, release);
        if (minute == null) {
            // Only a walk through every release expects some without rows.
            selection.requirePublishedAt(release, access.catalogue(exchange.token()));
        }
        exchange.reply().requireChunks();
        makeRoomForPages(exchange);
        ReadRoom room = new ReadRoom(exchange, format != RowFormat.PARQUET);
        Listings listings = asPublished
                ? access.listingsAsPublished(exchange.token(), release.minute(), room)
                : access.listings(exchange.token(), release.minute(), room);
        send(exchange, listings.all(release, period, selection, extras), format);
    }

    private void lookUpOne(Exchange exchange) throws IOException {
        Query query = new Query(exchange, releases.keyFields());
        RowFormat format = query.format(RowFormat.JSON);
        LocalTimes times = LocalTimes.in(query.option("zone"));
        Integer minute = times.release(query.option("minute"));
        String since = query.option("since");
        Catalogue catalogue = access.catalogue(exchange.token());
        Function<Release, Table> lookUp = release -> {
            Period period = periodOf(fieldsOf(query, release), times.since(since, named(exchange, release)));
            return lookUps(exchange, List.of(new Stop(release, period))).one(release, period, query.fields());
        };
        Function<Release, Table> atNewest = latest ->
                lookUp.apply(new NewestRelease(exchange.reply(), latest, fieldsOf(query, latest)).since(since, times));
        // A sum may be too large to read on a guess at the latest release.
        Table row = minute != null
                ? lookUp.apply(at(minute, since, times))
                : Collections.disjoint(query.fields().keySet(), catalogue.columns())
                        ? releases.ofLatest(atNewest)
                        : atNewest.apply(releases.latest());
        sendOne(exchange, row, format);
    }

    private void ratio(Exchange exchange) throws IOException {
        Query query = new Query(exchange, releases.keyFields());
        RowFormat format = query.format(RowFormat.JSON);
        LocalTimes times = LocalTimes.in(query.option("zone"));
        Integer minute = times.release(query.option("minute"));
        String since = query.option("since");
        Map<String, String> over = query.prefixed("over.");
        if (over.isEmpty()) {
            throw new Refusal(
                    400, "A ratio needs the fields in which its denominator differs, such as over.type=play.");
        }
        Release asked = minute != null ? at(minute, since, times) : releases.latest();
        Set<String> fields = fieldsOf(query, asked);
        Release release = named(
                exchange,
                minute != null ? asked : new NewestRelease(exchange.reply(), asked, fields).since(since, times));
        Period period = periodOf(fields, times.since(since, release));
        LookUps lookUps = lookUps(exchange, List.of(new Stop(release, period)));
        sendOne(exchange, lookUps.ratio(release, period, query.fields(), over), format);
    }

    private static void sendOne(Exchange exchange, Table row, RowFormat format) throws IOException {
        exchange.reply().header(Counted.HEADER, row.counted().word());
        // In JSON the one row stands by itself, which is one line of NDJSON.
        row.writeTo(
                exchange.reply().start(200, format.mediaType()), format == RowFormat.JSON ? RowFormat.NDJSON : format);
    }

    private void lookUpMany(Exchange exchange) throws IOException, InterruptedException {
        RowFormat format = formatAlone(exchange);
        KeyListBody body = keyList(exchange, List.of("minute", "since", "zone"));
        LocalTimes times = LocalTimes.in(body.options().get("zone"));
        Release release = release(exchange, body, times);
        Period period = periodOf(
                fieldsOf(exchange, body, release), times.since(body.options().get("since"), release));
        send(
                exchange,
                lookUps(exchange, body, List.of(new Stop(release, period))).many(release, period, body),
                format);
    }

    private void movers(Exchange exchange) throws IOException, InterruptedException {
        RowFormat format = formatAlone(exchange);
        KeyListBody body = keyList(exchange, List.of("minute", "since", "against", "zone"));
        LocalTimes times = LocalTimes.in(body.options().get("zone"));
        Release release = release(exchange, body, times);
        Period period = periodOf(
                fieldsOf(exchange, body, release), times.since(body.options().get("since"), release));
        if (period == null) {
            throw new Refusal(400, "Movers need since: an earlier minute, a date, or a length of time such as 7d.");
        }
        String against = body.options().get("against");
        Period earlier =
                period.shiftedBack(against == null ? period.length() : times.against(against, release), releases);
        send(
                exchange,
                lookUps(exchange, body, List.of(new Stop(earlier), new Stop(period)))
                        .movers(earlier, period, body),
                format);
    }

    private void series(Exchange exchange) throws IOException {
        Query query = new Query(exchange, releases.keyFields());
        RowFormat format = query.format(RowFormat.JSON);
        Timeline timeline = timeline(exchange, query, day -> fieldsOf(query, day));
        send(
                exchange,
                PeriodStarts.addTo(lookUps(exchange, timeline.stops()).series(timeline, query.fields()), timeline),
                format);
    }

    private void seriesOfMany(Exchange exchange) throws IOException, InterruptedException {
        Query query = new Query(exchange, Set.of());
        RowFormat format = query.format(RowFormat.JSON);
        boolean errorParts = query.flag("error_parts");
        query.requireNoMore();
        KeyListBody body = keyList(exchange, List.of("day", "from", "to", "step", "per", "zone"));
        if (errorParts && (body.groupBy() == null || !body.options().containsKey("per"))) {
            throw new Refusal(400, "error_parts needs per and group_by.");
        }
        Timeline timeline = timeline(exchange, new Query(body.options()), day -> fieldsOf(exchange, body, day));
        send(
                exchange,
                PeriodStarts.addTo(
                        lookUps(exchange, body, timeline.stops()).series(timeline, body, errorParts), timeline),
                format);
    }

    /** @param fields of the key on a day. They are read once the options have been taken from the query. */
    private Timeline timeline(Exchange exchange, Query query, Function<Release, Set<String>> fields) {
        Cadence per = query.cadence("per");
        Integer step = query.minutes("step");
        if (per != null && step != null) {
            throw new Refusal(400, "Give step for running counts or per for each period's change, not both.");
        }
        String day = query.option("day");
        String fromText = query.option("from");
        String toText = query.option("to");
        String zone = query.option("zone");
        if (zone == null && per != null) {
            // Whoever asks for days from a midnight at -05:00 means the days of that offset.
            zone = LocalTimes.offsetOf(fromText != null ? fromText : toText);
        }
        LocalTimes times = LocalTimes.in(zone);
        Integer from = times.from(fromText, releases);
        Integer to = times.to(toText, releases);
        if (day != null) {
            from = Math.max(Objects.requireNonNullElse(from, Integer.MIN_VALUE), times.startOfDay("day", day));
            to = Math.min(Objects.requireNonNullElse(to, Integer.MAX_VALUE), times.endOfDay("day", day));
        }
        int everyMinutes = Objects.requireNonNullElse(step, 1);
        if (from == null && to != null) {
            from = times.days().startOfDayAt(to);
        }
        int last;
        if (to != null && to < releases.viewFor(to).progress().nextMinute()) {
            last = to;
        } else {
            Release latest = releases.latest();
            int newest = new NewestRelease(exchange.reply(), latest, fields.apply(latest))
                    .ofSeries(from, per, everyMinutes, times.days())
                    .minute();
            last = to != null && newest == latest.minute() ? to : Math.max(newest, Objects.requireNonNullElse(from, 0));
        }
        int first = from != null ? from : times.days().startOfDayAt(last);
        View view = releases.viewFor(per == null ? first : per.startOf(first, times.days()), last);
        ReadRoom room = new ReadRoom(exchange);
        Timeline timeline = per != null
                ? Timeline.per(view, first, last, per, times.days(), room)
                : Timeline.stepping(view, first, last, everyMinutes, room);
        return timeline.readBy(fields.apply(timeline.stops().getLast().release()));
    }

    private static @Nullable Period periodOf(Set<String> fields, @Nullable Period asked) {
        return asked == null ? null : asked.readBy(fields);
    }

    private static Set<String> fieldsOf(Query query, Release day) {
        return day.keys().unlessFilteredOut(query.fields().keySet(), query.fields());
    }

    private Set<String> fieldsOf(Exchange exchange, KeyListBody body, Release day) {
        return body.answeringFields(day, access.catalogue(exchange.token()));
    }

    private Set<String> fieldsOf(Exchange exchange, Selection selection, Release day) {
        return Set.copyOf(
                selection.keyOn(day.keys(), access.catalogue(exchange.token())).fields());
    }

    /** For a request whose other options are in its body. */
    private static RowFormat formatAlone(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        RowFormat format = query.format(RowFormat.JSON);
        query.requireNoMore();
        return format;
    }

    private static KeyListBody keyList(Exchange exchange, List<String> options)
            throws IOException, InterruptedException {
        return KeyListBody.parse(
                exchange.body(MOST_BODY_MEBIBYTES, HEAP_PER_BODY_BYTE).readAllBytes(), options);
    }

    /** For a read that goes through the listed rows, page by page. */
    static void makeRoomForPages(Exchange exchange) throws InterruptedException {
        exchange.reply().beginDownload(exchange.token().name());
        exchange.reserve(Listings.PAGES_HEAP_BYTES);
        exchange.reply().takeTurn();
    }

    private void top(Exchange exchange) throws IOException, InterruptedException {
        Query query = new Query(exchange, releases.keyFields());
        RowFormat format = query.format(RowFormat.JSON);
        int n = query.integer("n", USUAL_TOP_ROWS);
        LocalTimes times = LocalTimes.in(query.option("zone"));
        Integer minute = times.release(query.option("minute"));
        List<String> groupBy = query.names("group_by");
        Selection selection = query.selection();
        Release release = release(exchange, minute, selection, null, times);
        rank(exchange, new Stop(release, null), new Ranking.Question(selection, groupBy, n, format));
    }

    private void risers(Exchange exchange) throws IOException, InterruptedException {
        Query query = new Query(exchange, releases.keyFields());
        RowFormat format = query.format(RowFormat.JSON);
        int n = query.integer("n", USUAL_TOP_ROWS);
        String given = query.option("since");
        if (given == null) {
            throw new Refusal(400, "Risers need since: an earlier minute, or a length of time such as 1h.");
        }
        LocalTimes times = LocalTimes.in(query.option("zone"));
        Integer minute = times.release(query.option("minute"));
        List<String> groupBy = query.names("group_by");
        Selection selection = query.selection();
        Release release = release(exchange, minute, selection, given, times);
        Period period =
                Objects.requireNonNull(times.since(given, release)).readBy(fieldsOf(exchange, selection, release));
        rank(exchange, new Stop(period), new Ranking.Question(selection, groupBy, n, format));
    }

    private void rank(Exchange exchange, Stop stop, Ranking.Question question)
            throws IOException, InterruptedException {
        access.ranking(exchange.token(), stop, question, new ReadRoom(exchange))
                .write(counted -> open(exchange, counted, question.format()));
    }

    private LookUps lookUps(Exchange exchange, List<Stop> stops) {
        return access.lookUps(exchange.token(), stops, new ReadRoom(exchange));
    }

    private LookUps lookUps(Exchange exchange, KeyListBody body, List<Stop> stops) {
        ReadRoom room = new ReadRoom(exchange);
        FieldValues values = access.fieldValues(exchange.token(), stops, new ReadRoom(exchange));
        body.refuseAsLabels(releases.keyFields().stream()
                .filter(name -> !Catalogue.DETAILS.contains(name))
                .collect(Collectors.toSet()));
        body.spreadOver(name -> {
            if (!values.qualifies(name)) {
                return List.of();
            }
            room.reserve(Listings.PAGES_HEAP_BYTES);
            room.takeTurn();
            return values.of(
                    name, body.fieldsOfFirstKey(stops.getLast().release(), access.catalogue(exchange.token())));
        });
        // The blocks that the body was joined from are gone.
        room.reuse((HEAP_PER_BODY_BYTE - 1L) * body.bytes());
        return access.lookUps(exchange.token(), stops, room);
    }

    private void privacy(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        int day = Objects.requireNonNullElseGet(query.day("day"), privacy::today);
        query.requireNoMore();
        exchange.reply().json(privacy.ofDay(day));
    }

    private void budget(Exchange exchange) {
        Query query = new Query(exchange, Set.of());
        Integer to = query.day("to");
        Integer from = query.day("from");
        query.requireNoMore();
        long now = views.clusterTime(releases.view(), Environment.SYSTEM)
                .earliestOr(Environment.SYSTEM.currentTimeMillis());
        ObjectNode spent = Json.MAPPER.valueToTree(privacy.ofDays(from, to, now));
        exchange.reply().json(ceiling == null ? spent : spent.putPOJO("ceiling", ceiling));
    }

    private Release release(
            Exchange exchange,
            @Nullable Integer minute,
            Selection selection,
            @Nullable String since,
            LocalTimes times) {
        if (minute != null) {
            return named(exchange, at(minute, since, times));
        }
        Release latest = releases.latest();

        return named(
                exchange,
                new NewestRelease(exchange.reply(), latest, fieldsOf(exchange, selection, latest)).since(since, times));
    }

    private Release release(Exchange exchange, KeyListBody body, LocalTimes times) {
        Integer minute = times.release(body.options().get("minute"));
        if (minute != null) {
            return named(exchange, at(minute, body.options().get("since"), times));
        }
        Release latest = releases.latest();
        return named(
                exchange,
                new NewestRelease(exchange.reply(), latest, fieldsOf(exchange, body, latest))
                        .since(body.options().get("since"), times));
    }

    private Release at(int minute, @Nullable String since, LocalTimes times) {
        Release release = releases.at(minute);
        return since == null ? release : releases.knowingAllFrom(times.startOfPeriod(since, release) - 1, release);
    }

    private static Release named(Exchange exchange, Release release) {
        exchange.reply().header("Hushcount-Minute", Minutes.format(release.minute()));
        return release;
    }

    private static void send(Exchange exchange, Table table, RowFormat format) throws IOException {
        table.writeTo(open(exchange, table.counted(), format), format);
    }

    private static Reply open(Exchange exchange, Counted counted, RowFormat format) {
        if (format == RowFormat.CSV || format == RowFormat.NDJSON) {
            exchange.reply().requireChunksIfLarge();
        }
        exchange.reply().header(Counted.HEADER, counted.word());
        return exchange.reply().start(200, format.mediaType());
    }
}
