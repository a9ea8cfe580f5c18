package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.DAY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.privacy.WatchList;
import hushcount.server.catalogue.CatalogueWriter;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.settings.SettingsToml;
import hushcount.wire.ByteReader;
import hushcount.wire.EventBatch;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real leader, with tiny slots and files, against a plain model of the rollups from the catalogue and of the watch list. */
class RollupKeysTest implements Request.Reply {
    private static final Parameters PARAMETERS =
            new WatchList(0.1, 5).addTo(SettingsToml.parse("""
            estimate.share = 0
            caps = { points = 30, per_key = 2 }
            rollups = [
              { key = ["region", "artist"], from_catalogue = true, share = 0.1, points = 50, per_key = 3 },
              { key = ["artist"], from_catalogue = true, where.type = "save", publish = "daily", share = 0.1, points = 150, per_key = 5 },
            ]
            """).privacy(), "track");

    private static final int TRACKS = 40;
    private static final int MIDNIGHT = Minutes.firstOf(DAY + 1);

    private record Play(int listener, long id, int minute, int track, String type) {}

    private record Row(int minute, int keyIndex, List<String> values) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final Deque<byte[]> proposed = new ArrayDeque<>();
    private final List<Row> rows = new ArrayList<>();
    private final Model model = new Model();
    private UnaryOperator<byte[]> onTheWay = entry -> entry;
    private SimulatedCopy leader;
    private CheckedFile catalogue;
    private Verdicts verdicts;
    private Parameters parameters = PARAMETERS;

    @BeforeEach
    void lead(@TempDir Path directory) throws IOException {
        try (CatalogueWriter out = new CatalogueWriter(directory.resolve("catalogue"), "track")) {
            for (int track = 0; track < TRACKS; track++) {
                for (String artist : artistsOf(track)) {
                    out.add(List.of("t" + track, "", artist, "", "", WatchList.timeOf(releaseOf(track))));
                }
            }
            out.finish();
        }
        catalogue = CheckedFile.open(directory.resolve("catalogue"), () -> {});
        leader = new SimulatedCopy(
                directory, Fixtures.origin(MIDNIGHT - 200, 0), (_, _, entry) -> proposed.add(entry), random);
        leader.sharedFiles = _ -> Optional.of(catalogue);
    }

    @AfterEach
    void close() {
        leader.close();
        catalogue.close();
    }

    /** From none, for a track that the catalogue lacks, to three. Some names take two bytes for their length. */
    private static List<String> artistsOf(int track) {
        return IntStream.range(0, track % 4)
                .mapToObj(place -> "é".repeat(1 + (track + place) % 11 * 12))
                .toList();
    }

    private static int releaseOf(int track) {
        return MIDNIGHT - 320 + 9 * track;
    }

    @Test
    void lateEarlyAndResentEventsAroundMidnightGiveTheModelsRows() throws IOException {
        List<Play> sent = new ArrayList<>();
        for (int now = MIDNIGHT - 200; now < MIDNIGHT + 80; now += 4) {
            List<Play> plays = new ArrayList<>();
            for (int event = 0; event < 100; event++) {
                sent.add(new Play(
                        random.nextInt(60),
                        random.nextLong(),
                        now + random.nextInt(-10, 6),
                        random.nextInt(TRACKS),
                        random.nextBoolean() ? "play" : "save"));
                plays.add(sent.getLast());
                plays.add(sent.get(Math.max(0, sent.size() - 1 - random.nextInt(500))));
            }
            send(now, plays);
            leader.tendFiles();
            assertThat(verdicts.count(Verdict.RETRY) + verdicts.count(Verdict.LATE))
                    .isZero();
            for (Play play : plays) {
                model.judge(play, Math.max(now, play.minute));
            }
        }

        assertThat(countsOf(rows)).isEqualTo(countsOf(model.rows));
        assertThat(rows.stream().filter(row -> row.minute >= MIDNIGHT).map(Row::keyIndex))
                .contains(0, 1, 2, 3);
    }

    @Test
    void aDayWithOnlyTheWatchListFindsEveryWatchedTrack() {
        parameters = PARAMETERS.tryRollups(List.of(PARAMETERS.keys().getLast())).orElseThrow();

        send(
                MIDNIGHT + 20,
                IntStream.range(0, TRACKS)
                        .mapToObj(track -> new Play(track, 1, MIDNIGHT + 20, track, "play"))
                        .toList());

        assertThat(rows.stream().filter(row -> row.keyIndex == 1).map(row -> row.values.getFirst()))
                .containsExactlyInAnyOrder("t25", "t26", "t27", "t29", "t30", "t31", "t33", "t34", "t35", "t37");
    }

    @Test
    void withoutTheCatalogueAnEventWaitsAndLosesNothing() {
        List<Play> duet = List.of(new Play(1, 1, releaseOf(14), 14, "save"));
        leader.sharedFiles = _ -> Optional.empty();
        send(releaseOf(14), duet);
        assertThat(verdicts.count(Verdict.RETRY)).isOne();
        assertThat(rows).isEmpty();

        leader.sharedFiles = _ -> Optional.of(catalogue);
        send(releaseOf(14), duet);

        assertThat(rows).map(Row::keyIndex).containsExactly(0, 1, 2, 3, 1, 2);
    }

    @Test
    void aCopyRefusesAWatchedRowOutsideItsMinutes() {
        int release = releaseOf(14);
        onTheWay = entry -> new String(entry, ISO_8859_1)
                .replace(WatchList.timeOf(release), WatchList.timeOf(release - WatchList.MINUTES))
                .getBytes(ISO_8859_1);

        assertThatThrownBy(() -> send(release, List.of(new Play(1, 1, release, 14, "play"))))
                .hasMessageContaining("outside its release's minutes");
    }

    private void send(int now, List<Play> plays) {
        EventBatch.Writer batch = new EventBatch.Writer(List.of("type", "region", "track"));
        for (Play play : plays) {
            batch.add(play.listener * 0x9e3779b97f4a7c15L, 0, play.id, Minutes.startMillis(play.minute))
                    .value(play.type)
                    .value("US")
                    .value("t" + play.track);
        }
        List<DayRules> rules = IntStream.of(DAY, DAY + 1)
                .mapToObj(day -> new DayRules(
                        day,
                        Calibration.of(parameters),
                        60 * Minutes.MILLIS,
                        5 * Minutes.MILLIS,
                        0,
                        false,
                        catalogue.id()))
                .toList();
        leader.judging.submit(new Request(rules, Minutes.startMillis(now), 0, List.of(batch.finish()), this));
        while (!proposed.isEmpty() || !leader.mailbox.isEmpty() || !leader.reads.isEmpty()) {
            if (proposed.isEmpty()) {
                (leader.reads.isEmpty() ? leader.mailbox.remove() : leader.reads.removeFirst()).run();
            } else {
                byte[] entry = onTheWay.apply(proposed.remove());
                assertThat(leader.apply(entry)).isPresent();
                JudgedEntry.decode(entry).days().forEach(part -> keep(part.rows()));
            }
        }
    }

    private void keep(Rows logged) {
        ByteReader in = new ByteReader(logged.bytes(), logged.offset(), logged.length());
        for (int minute = 0; in.hasRemaining(); ) {
            byte[] key = in.readBytes();
            if (key.length == 0) {
                minute = in.readInt();
            } else if (!Tallies.isTally(KeyCodec.keyIndex(key, 0))) {
                rows.add(new Row(minute, KeyCodec.keyIndex(key, 0), KeyCodec.decode(key)));
            }
        }
    }

    private static Map<Row, Integer> countsOf(List<Row> all) {
        Map<Row, Integer> counts = new HashMap<>();
        all.forEach(row -> counts.merge(row, 1, Integer::sum));
        return counts;
    }

    @Override
    public void committed(List<Verdicts> ofBatches, long judgedMillis) {
        verdicts = ofBatches.getFirst();
    }

    @Override
    public void failed() {
        verdicts = null;
    }

    private static final class Model {
        final List<Row> rows = new ArrayList<>();
        private final Set<Long> counted = new HashSet<>();
        private final Set<Long> countedAlone = new HashSet<>();
        private final Map<List<Object>, Integer> amounts = new HashMap<>();

        void judge(Play play, int minute) {
            if (counted.contains(play.id)) {
                return;
            }
            List<String> artists = artistsOf(play.track);
            if (offer(play, new Row(minute, 0, List.of("t" + play.track, "US")))) {
                counted.add(play.id);
                artists.forEach(artist -> offer(play, new Row(minute, 1, List.of("US", artist))));
            }
            if (countedAlone.contains(play.id)) {
                return;
            }
            int before = rows.size();
            if (play.type.equals("save")) {
                artists.forEach(artist -> offer(play, new Row(minute, 2, List.of(artist, "save"))));
            }
            int release = releaseOf(play.track);
            if (!artists.isEmpty() && play.minute >= release && minute < release + WatchList.MINUTES) {
                offer(play, new Row(minute, 3, List.of("t" + play.track, WatchList.timeOf(release))));
            }
            if (rows.size() > before) {
                countedAlone.add(play.id);
            }
        }

        private boolean offer(Play play, Row row) {
            Caps caps = PARAMETERS.capsOf(row.keyIndex);
            List<Object> account = List.of(play.listener, Minutes.day(row.minute), row.keyIndex);
            List<Object> key = List.of(account, row.values);
            int plays = amounts.getOrDefault(key, 0);
            if (plays == caps.perKey() || amounts.getOrDefault(account, 0) + 2 * plays + 1 > caps.points()) {
                return false;
            }
            amounts.merge(account, 2 * plays + 1, Integer::sum);
            amounts.put(key, plays + 1);
            return rows.add(row);
        }
    }
}
