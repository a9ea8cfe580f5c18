package hushcount.server.http;

import hushcount.formats.Json;
import hushcount.formats.Minutes;
import hushcount.formats.output.RowFormat;
import hushcount.server.admin.Refusal;
import hushcount.server.read.Access;
import hushcount.server.read.Selection;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Releases;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Releases as they are published, in NDJSON. Every minute ends with a marker, so a reader that was cut off asks again
 * from the minute after its last marker and misses nothing.
 */
final class ReleaseStream {
    /** Blank lines keep idle connections open, and show when the reader has gone. */
    private static final Duration HEARTBEAT = Duration.ofSeconds(10);

    private final Releases releases;
    private final Access access;

    ReleaseStream(Releases releases, Access access) {

        this.releases = releases;
        this.access = access;
    }

    List<Route> routes() {
        return List.of(Route.get("/v1/releases/stream", RequestClass.STREAM, this::stream));
    }

    private void stream(Exchange exchange) throws IOException, InterruptedException {
        Query query = new Query(exchange, releases.keyFields());
        int from = Objects.requireNonNullElseGet(
                LocalTimes.UTC.from(query.option("from"), releases),
                () -> releases.freshView().progress().nextMinute());
        int to = Objects.requireNonNullElse(LocalTimes.UTC.to(query.option("to"), releases), Integer.MAX_VALUE);
        Selection selection = query.flag("rows") ? query.selection() : null;
        if (selection == null) {
            query.requireNoMore();
        } else {
            selection.checkIn(releases.view(), from, access.catalogue(exchange.token()));
        }
        int first = firstMinute(from, to);
        Reply reply = exchange.reply();
        reply.requireChunks();
        reply.start(200, RowFormat.NDJSON.mediaType());
        Duration patience = Duration.ZERO;
        for (int minute = first; minute <= to; patience = HEARTBEAT) {
            View view = releases.awaitPast(minute, patience);

            if (minute < view.progress().nextMinute()) {
                write(exchange, view, minute++, selection);
            } else {
                // A node that is cut off or drained hears of no release, and must not pass for a quiet one.
                releases.freshView();
                reply.write('\n');
            }
            reply.push();
        }
    }

    /** A reader never comes back to a minute that it has passed, so the stream passes none that an import may yet fill. */
    private int firstMinute(int from, int to) {
        View view = releases.viewOfImports(from, to);
        OptionalInt open = view.importableDays().lastWithin(from, to);
        if (open.isPresent()) {
            throw new Refusal(
                    Refusal.Type.MAY_BE_IMPORTED,
                    "%s has no release so far, but can still be imported, so a stream does not pass it. Import it, or read from %s on."
                            .formatted(Minutes.formatDay(open.getAsInt()), Minutes.formatDay(open.getAsInt() + 1)));
        }
        return Math.max(from, view.firstPossibleMinute());
    }

    private void write(Exchange exchange, View view, int minute, @Nullable Selection selection)
            throws IOException, InterruptedException {
        Map<String, Object> marker = new LinkedHashMap<>();
        marker.put("release", Minutes.format(minute));
        boolean published = view.standing(minute) != Unreadable.ABANDONED;
        marker.put("published", published);
        if (published) {
            Release release = Releases.in(view, minute);
            if (selection != null) {
                marker.put("rows", writeRows(exchange, release, selection));
            }
        }
        exchange.reply().write(Json.write(marker));
        exchange.reply().write('\n');
    }

    /** All streams want a release at the same moment. One that was admitted waits for the others, where a request gets 429. */
    private static void awaitRoom(Exchange exchange) throws IOException, InterruptedException {
        while (true) {
            try {
                ReadEndpoints.makeRoomForPages(exchange);
                return;
            } catch (Refusal refusal) {
                if (refusal.status() != HttpStatus.TOO_MANY_REQUESTS_429) {
                    throw refusal;
                }
                exchange.reply().endTurn();
                exchange.release();
                exchange.reply().write('\n');
                exchange.reply().push();
            }
        }
    }

    private long writeRows(Exchange exchange, Release release, Selection selection)
            throws IOException, InterruptedException {
        awaitRoom(exchange);
        long rows = access.listings(exchange.token(), release.minute(), new ReadRoom(exchange))
                .all(release, selection, true)
                .writeTo(exchange.reply(), RowFormat.NDJSON);
        exchange.reply().endTurn();
        exchange.release();
        return rows;
    }
}
