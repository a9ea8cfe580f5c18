package hushcount.simulation;

import hushcount.formats.Json;
import hushcount.formats.output.RowFormat;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.read.Listings;
import hushcount.server.read.LookUps;
import hushcount.server.read.Selection;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.keys.KeyListBody;
import hushcount.server.read.release.Cadence;
import hushcount.server.read.release.LocalDays;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Timeline;
import hushcount.server.read.row.Table;
import hushcount.server.view.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A read of a published minute, whose answer must never change. */
record Question(Kind kind, int minute, int keyIndex, String track, String region, RowFormat format) {
    enum Kind {
        LOOK_UP,
        CATALOGUE,
        SUM,
        SERIES,
        PERIODS,
        DOWNLOAD,
        SEARCH,
        TOP,
        RISERS
    }

    private static final int PERIOD_MINUTES = 3;

    /** A change rightly covers less once the day before has expired, or is lost. 0 for a question without a period. */
    long readableMinutes(Release release) {
        if (kind != Kind.LOOK_UP && kind != Kind.SUM && kind != Kind.RISERS) {
            return 0;
        }
        return IntStream.rangeClosed(minute - PERIOD_MINUTES, minute)
                .filter(earlier -> release.view().standing(earlier) instanceof View.Published)
                .count();
    }

    List<String> fields(Release release) {
        return release.day()
                .day()
                .plan()
                .calibration()
                .parameters()
                .keys()
                .get(keyIndex)
                .fields();
    }

    Table ask(SimulatedNode.Api api, Release release) {
        CounterReader counters = api.services().counter.reader();
        List<String> fields = fields(release);
        Map<String, String> key = keyOf(fields, track);
        Selection all = new Selection(Set.copyOf(fields), Map.of(), "");
        int first = Math.max(release.firstOfDay(), release.view().schedule().firstMinute());
        Period period = Period.ofLength(PERIOD_MINUTES, release);
        Listings listings = new Listings(
                api.env(), counters, api.charts().reader(counters, Catalogue.EMPTY), Editions.none(), Room.UNLIMITED);
        return switch (kind) {
            case LOOK_UP -> new LookUps(api.env(), counters, Editions.none(), Room.UNLIMITED).one(release, period, key);
            case CATALOGUE ->
                new LookUps(api.env(), counters, Editions.none(), Room.UNLIMITED)
                        .many(release, null, catalogue(fields, Map.of()));
            case SUM ->
                new LookUps(api.env(), counters, Editions.none(), Room.UNLIMITED)
                        .many(release, period, catalogue(fields, Map.of("group_by", fields.subList(1, fields.size()))));
            case SERIES ->
                new LookUps(api.env(), counters, Editions.none(), Room.UNLIMITED)
                        .series(
                                Timeline.stepping(
                                        release.view(), Math.max(first, minute - 20), minute, 1, Room.UNLIMITED),
                                key);
            case PERIODS ->
                new LookUps(api.env(), counters, Editions.none(), Room.UNLIMITED)
                        .series(
                                Timeline.per(
                                        release.view(),
                                        Math.max(first, minute - 20),
                                        minute,
                                        new Cadence(1, Cadence.Unit.MINUTES),
                                        LocalDays.UTC,
                                        Room.UNLIMITED),
                                key);
            case DOWNLOAD -> listings.all(release, all, false);
            case SEARCH ->
                listings.all(
                        release,
                        new Selection(Set.copyOf(fields), keyIndex == 0 ? Map.of("region", region) : Map.of(), "t"),
                        true);
            case TOP -> listings.top(release, all, 3);
            case RISERS -> listings.risers(release, period, all, 3);
        };
    }

    private Map<String, String> keyOf(List<String> fields, String someTrack) {
        return fields.stream()
                .collect(Collectors.toMap(field -> field, field -> field.equals("track") ? someTrack : region));
    }

    private KeyListBody catalogue(List<String> fields, Map<String, Object> options) {
        Map<String, Object> body = new TreeMap<>(options);
        body.put(
                "keys",
                IntStream.range(0, Workload.TRACKS)
                        .mapToObj(number -> keyOf(fields, Workload.track(number)))
                        .toList());
        return KeyListBody.parse(Json.write(body), List.of());
    }
}
