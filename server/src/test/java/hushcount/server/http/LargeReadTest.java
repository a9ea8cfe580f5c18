package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.privacy.Parameters;
import hushcount.server.read.Catalogues;
import hushcount.server.read.Listings;
import hushcount.server.read.LookUps;
import hushcount.server.read.Selection;
import hushcount.server.read.chart.ChartReader;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.release.Cadence;
import hushcount.server.read.release.LocalDays;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Timeline;
import hushcount.server.read.row.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LargeReadTest extends WithStagedNode {
    private static final int KEYS = 6000;

    private final AtomicLong reserved = new AtomicLong();
    private final Room room = new Room() {
        @Override
        public void reserve(long bytes) {
            reserved.addAndGet(bytes);
        }

        @Override
        public void reuse(long bytes) {
            reserved.addAndGet(-bytes);
        }

        @Override
        public void takeTurn() {}
    };

    @Test
    void aSeriesReservesItsPointsBeforeAnyKeyIsRead() {
        Release latest = new Releases(Environment.SYSTEM, node.controller, node.controller).latest();
        var _ = Timeline.stepping(latest.view(), latest.minute() - 299, latest.minute(), 1, room);
        assertThat(reserved.getAndSet(0)).isGreaterThan(300 * 200);
        var _ = Timeline.per(
                latest.view(),
                latest.minute() - 299,
                latest.minute(),
                new Cadence(1, Cadence.Unit.MINUTES),
                LocalDays.UTC,
                room);
        assertThat(reserved.get()).isGreaterThan(300 * 200);
    }

    @Test
    void aRankingReservesItsRows() {
        IntStream.range(0, 300).forEach(key -> node.counters.play(1000, 0, "x".repeat(1000) + key, "US"));

        Table top = new Listings(Environment.SYSTEM, node.counters, ChartReader.NONE, Editions.none(), room)
                .top(
                        new Releases(Environment.SYSTEM, node.controller, node.controller).latest(),
                        new Selection(null, Map.of(), ""),
                        300);

        assertThat(top.rows()).hasSize(300);
        assertThat(reserved.get()).isGreaterThan(290 * 1000);
    }

    @Test
    void aLookUpReservesItsItemsDetails() throws Exception {
        String records = IntStream.range(0, 1000)
                .mapToObj(record -> "hit,%s%d\n".formatted("x".repeat(900), record))
                .collect(Collectors.joining());
        assertThat(node.post("operator", "/v1/catalogue", "text/csv", "track,title\n" + records)
                        .status())
                .isEqualTo(200);

        assertThat(lookUpHit().rows().toList()).hasSize(1);
        assertThat(reserved.get()).isGreaterThan(4 * 900 * 1000);
    }

    @Test
    void ordinaryDetailsClaimNothingWhileTheAnswerIsWritten() throws Exception {
        assertThat(node.post("operator", "/v1/catalogue", "text/csv", "track,title\nhit," + "x".repeat(900))
                        .status())
                .isEqualTo(200);
        Table row = lookUpHit();
        long beforeWriting = reserved.get();

        assertThat(row.rows().toList()).hasSize(1);
        assertThat(reserved).hasValue(beforeWriting);
    }

    private Table lookUpHit() {
        Releases releases = new Releases(Environment.SYSTEM, node.controller, node.controller);
        return new LookUps(
                        Environment.SYSTEM,
                        node.counters,
                        new Editions(new Catalogues(Environment.SYSTEM, releases, node.catalogue).current(), List.of()),
                        room)
                .one(releases.latest(), null, Map.of("track", "hit", "region", "US"));
    }

    /** Each key is in a region of its own, so each needs tallies and an estimator on both days. */
    @Test
    void aReadInPiecesGivesTheRowsOfSingleLookUps() throws Exception {
        restart(Parameters.DEFAULT, true);
        String padding = "x".repeat(1000);
        IntStream.range(0, KEYS).forEach(key -> node.counters.play(key, 0, "t", padding + key));
        String keys = IntStream.range(0, KEYS)
                .mapToObj(key -> "{'track':'t','region':'" + padding + key + "'}")
                .collect(Collectors.joining(","));

        JsonNode rows =
                node.lookUp("{'since':'330m','keys':[" + keys + "]}").json().required("rows");

        assertThat(node.counters.mostBytesAsked.get()).isLessThan(2 << 20);
        assertThat(rows).hasSize(KEYS);
        for (int key : List.of(0, 1, KEYS / 2, KEYS - 1)) {
            assertThat(rows.get(key))
                    .isEqualTo(node.get("/v1/counts?since=330m&track=t&region=" + padding + key)
                            .json());
        }
    }
}
