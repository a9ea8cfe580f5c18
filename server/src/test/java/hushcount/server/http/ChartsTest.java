package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.formats.output.RowFormat;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.read.Access;
import hushcount.server.read.Ranking;
import hushcount.server.read.Selection;
import hushcount.server.read.chart.ChartReader;
import hushcount.server.read.chart.Charts;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Releases;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Stop;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has merged a release answers as one that asks the counters. A new {@link Access} stands for the latter. */
class ChartsTest extends WithStagedNode {
    /** In two regions, they are more than a chart's head holds. */
    private static final int TRACKS = 2200;

    private static final List<Token> READERS = List.of(
            reader(Map.of()),
            reader(Map.of("label", List.of("Label 1", "Label 2"))),
            reader(Map.of("region", List.of("SE"), "artist", List.of("Guest"))),
            Token.of("operator", Role.OPERATOR, "secret"));

    private static final List<Selection> SELECTIONS = List.of(
            new Selection(null, Map.of(), ""),
            new Selection(null, Map.of("region", "SE", "label", "Label 2"), ""),
            new Selection(null, Map.of("artist", "Artist 8"), ""),
            new Selection(null, Map.of("label", ""), ""),
            new Selection(null, Map.of("track", "t2199"), ""),
            new Selection(null, Map.of(), "CAFES 2107"),
            new Selection(null, Map.of(), "\"st 9\" se"));

    private Releases releases;
    private Access busy;

    private static Token reader(Map<String, List<String>> where) {
        return Token.of("analyst", Role.ANALYST, "secret").granted(new Grant(where, null, null));
    }

    /** Some tracks have two artists, some are under the embargo, and the catalogue lacks others. */
    @BeforeEach
    void listen() throws Exception {
        StringBuilder catalogue = new StringBuilder("track,title,artist,label,released\n");
        for (int track = 0; track < TRACKS; track++) {
            node.counters.play(TRACKS - track, 0, "t" + track, "US");
            node.counters.play((TRACKS - track) / 2, 0, "t" + track, "SE");
            if (track % 13 > 0) {
                catalogue.append("t%d,Café’s %d,Artist %d%s,Label %d,%d\n"
                        .formatted(
                                track,
                                track,
                                track % 100,
                                track % 7 == 0 ? "; Guest" : "",
                                track % 3,
                                track % 11 == 0 ? 2030 : 2020));
            }
        }
        node.post("operator", "/v1/catalogue", "text/csv", catalogue.toString());
        releases = new Releases(Environment.SYSTEM, node.controller, node.controller);
        busy = newAccess();
    }

    private Access newAccess() {
        return new Access(Environment.SYSTEM, releases, node.counters, node.catalogue);
    }

    private Stop stop(int minute, int periodMinutes) {
        return new Stop(
                releases.at(minute), periodMinutes == 0 ? null : Period.ofLength(periodMinutes, releases.at(minute)));
    }

    private static String ask(Access access, Token reader, Stop stop, Selection selection, List<String> groupBy, int n)
            throws IOException, InterruptedException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        access.ranking(reader, stop, new Ranking.Question(selection, groupBy, n, RowFormat.CSV), Room.UNLIMITED)
                .write(_ -> out);
        return out.toString(StandardCharsets.UTF_8);
    }

    private void askOften(Stop stop, Selection selection, int fromRows) throws Exception {
        for (int n = fromRows; n < fromRows + 8; n++) {
            ask(busy, READERS.getFirst(), stop, selection, null, n);
        }
    }

    /** A ranking of groups needs every row, so it waits for a merge that is under way. */
    private void awaitMerge(Stop stop) throws Exception {
        ask(busy, READERS.getFirst(), stop, SELECTIONS.get(2), List.of("label"), 1);
    }

    @Test
    void oneAnalystsRankingsDoNotWaitForTheMergeThatTheyStart() throws Exception {
        Stop stop = stop(StagedController.LATEST, 0);
        Selection artist = SELECTIONS.get(2);
        node.counters.pagesFlow = new CompletableFuture<>();
        askOften(stop, artist, 60);
        assertThat(ask(busy, READERS.getFirst(), stop, artist, null, 70))
                .isEqualTo(ask(newAccess(), READERS.getFirst(), stop, artist, null, 70));

        node.counters.pagesFlow.complete(null);
        askOften(stop, artist, 80);
        assertSameWithoutCounters(READERS.getFirst(), stop, artist, null);
    }

    @Test
    void afterAFloodTheNextReleasesFirstRankingWaitsForItsMerge() throws Exception {
        Selection artist = SELECTIONS.get(2);
        for (int rows = 60; rows < 180; rows += 8) {
            askOften(stop(StagedController.LATEST - 1, 0), artist, rows);
        }
        Stop next = stop(StagedController.LATEST, 0);
        node.counters.pagesFlow = CompletableFuture.failedFuture(new Refusal(503, "The merge has failed."));

        assertThat(ask(newAccess(), READERS.getFirst(), next, artist, null, 70)).contains("Artist 8");
        assertThatThrownBy(() -> ask(busy, READERS.getFirst(), next, artist, null, 70))
                .isInstanceOf(Refusal.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void aMergedReleaseAnswersNewQuestionsByteForByteWithoutTheCounters(int periodMinutes) throws Exception {
        Stop stop = stop(StagedController.LATEST, periodMinutes);
        askOften(stop, SELECTIONS.get(2), 60);
        awaitMerge(stop);
        for (Token reader : READERS) {
            for (Selection selection : SELECTIONS) {
                assertSameWithoutCounters(reader, stop, selection, null);
                assertSameWithoutCounters(reader, stop, selection, List.of("artist"));
            }
        }
    }

    private void assertSameWithoutCounters(Token reader, Stop stop, Selection selection, List<String> groupBy)
            throws Exception {
        String expected = ask(newAccess(), reader, stop, selection, groupBy, 50);
        node.counters.callsUntilFailure.set(0);
        for (int time = 0; time < 2; time++) {
            assertThat(ask(busy, reader, stop, selection, groupBy, 50))
                    .as("%s for %s", selection, reader.grant())
                    .isEqualTo(expected);
        }
        node.counters.callsUntilFailure.set(Integer.MAX_VALUE);
    }

    @Test
    void theHeadAnswersOnlyWhatItHoldsAndAFailureIsNotKept() throws Exception {
        Stop stop = stop(StagedController.LATEST, 0);
        node.counters.callsUntilFailure.set(0);
        for (int time = 0; time < 3; time++) {
            assertThatThrownBy(() -> askOften(stop, SELECTIONS.getFirst(), 1)).isInstanceOf(Refusal.class);
        }
        node.counters.callsUntilFailure.set(Integer.MAX_VALUE);
        askOften(stop, SELECTIONS.getFirst(), 1);

        assertSameWithoutCounters(READERS.get(1), stop, SELECTIONS.get(1), null);
        assertThat(ask(busy, READERS.getFirst(), stop, SELECTIONS.get(4), null, 50))
                .contains("t2199,US", "t2199,SE");
    }

    @Test
    void aNewCatalogueAndANewReleaseShowAtOnce() throws Exception {
        Stop stop = stop(StagedController.LATEST - 1, 0);
        Selection artist = SELECTIONS.get(2);
        askOften(stop, artist, 60);
        awaitMerge(stop);
        node.post("operator", "/v1/catalogue", "text/csv", "track,artist\nt2198,Artist 8\n");

        for (Stop asked : List.of(stop, stop(StagedController.LATEST, 0))) {
            assertThat(ask(busy, READERS.getFirst(), asked, artist, null, 60))
                    .contains("t2198")
                    .isEqualTo(ask(newAccess(), READERS.getFirst(), asked, artist, null, 60));
        }
    }

    @Test
    void aReleaseThatDoesNotFitIsFetchedOnlyOnceThatDay() {
        ChartReader charts = new Charts(Environment.SYSTEM, 500_000).reader(node.counters, Catalogue.EMPTY);
        for (int minute = StagedController.LATEST - 1; minute <= StagedController.LATEST; minute++) {
            for (int time = 0; time < 8; time++) {
                assertThat(charts.every(stop(minute, 0), KeyFilter.all(0))).isEmpty();
            }
            node.counters.callsUntilFailure.set(0);
        }
    }

    @Test
    void keptEstimatorsAndLookUpsReadTheSameAndStayInTheirScope() throws IOException {
        for (int number = 0; number < 24; number++) {
            Stop stop = stop(StagedController.LATEST - number / 12, number % 3 * 30);
            Map<String, String> key = Map.of("track", "t" + number, "region", number % 2 == 0 ? "US" : "SE");
            byte[] expected = lookUp(newAccess(), stop, key);
            assertThat(lookUp(busy, stop, key)).isEqualTo(expected);
            node.counters.callsUntilFailure.set(0);
            assertThat(lookUp(busy, stop, key)).isEqualTo(expected);
            node.counters.callsUntilFailure.set(Integer.MAX_VALUE);
            Token stranger = reader(Map.of("label", List.of("Another")));
            assertThatThrownBy(() -> busy.lookUps(stranger, List.of(stop), Room.UNLIMITED)
                            .one(stop.release(), stop.period(), key))
                    .hasMessageContaining("scope");
        }
    }

    private static byte[] lookUp(Access access, Stop stop, Map<String, String> key) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        access.lookUps(READERS.getFirst(), List.of(stop), Room.UNLIMITED)
                .one(stop.release(), stop.period(), key)
                .writeTo(out, RowFormat.CSV);
        return out.toByteArray();
    }
}
