package hushcount.bench.ledger;

import hushcount.bench.Figures;
import hushcount.formats.Minutes;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.Tree;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.files.Traffic;
import hushcount.server.ledger.protocol.Request;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One shard's whole day, with its copies taking turns entry by entry on one thread. Times are processor time for each offered
 * event, and include the kernel's. Raft, TLS and the outbox are left out.
 */
@Command(
        name = "judging-once",
        description = "A day's processor time, memory and disk over a ledger shard's three copies.")
public final class JudgingOnceBenchmark implements Callable<Integer>, Request.Reply {
    static final int DAY = 20_517;
    private static final String CATALOGUE = "catalogue";

    /** After so much log, a replica takes a snapshot. */
    private static final long LOGGED_BYTES_A_SNAPSHOT = 32 << 20;

    private static final List<KeySpec> ROLLUPS = List.of(
            new KeySpec(List.of("track"), 0.15),
            new KeySpec(List.of("track", "type"), 0.15),
            new KeySpec(List.of("track", "region", "type"), 0.15));

    @SuppressWarnings("ImmutableEnumChecker") // Shapes and caps are records of numbers.
    enum Kind {
        /** Under the caps that the defaults set themselves to for these listeners. */
        TIDEWELL(Shape.TIDEWELL, new Caps(8700, 16, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS)),
        /** Under caps that refuse little, with exact charges. */
        TIDEWELL_EXACT(Shape.TIDEWELL, new Caps(16_000, 100, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS)),
        /** The one kind that has a catalogue. */
        TIDEWELL_FANS(Shape.TIDEWELL_FANS, TIDEWELL.caps),
        ORDINARY(Shape.REALISTIC, Caps.DEFAULT),
        /** Every listener has one event. */
        SINGLE(Shape.REALISTIC, Caps.DEFAULT);

        final Shape shape;
        final Caps caps;

        Kind(Shape shape, Caps caps) {
            this.shape = shape;
            this.caps = caps;
        }
    }

    @Option(names = "--kind", description = "The listeners: ${COMPLETION-CANDIDATES}.")
    private Kind kind = Kind.TIDEWELL;

    @Option(
            names = "--rollups",
            description = "Add rollups by track, by track and type, and by track, region and type.")
    private boolean rollups;

    @Option(
            names = "--rollups-of",
            description = "For tidewell_fans: take the rollups and the watch list of this settings file.")
    private @Nullable Path settingsFile;

    @Option(names = "--events", description = "Events in the day, roughly.")
    private long events = 50_000_000;

    @Option(names = "--entry", description = "The most events in an entry.")
    private int eventsAnEntry = 5000;

    @Option(names = "--leader-only", description = "Leave the followers out, as for a profile.")
    private boolean leaderOnly;

    @Option(names = "--sample", description = "Also judge one listener in so many by whole keys and minutes.")
    private int sample = 32;

    @Option(names = "--keep", description = "A new folder in which to leave the day's files, for `opening`.")
    private @Nullable Path keep;

    private long counted;
    private long mostMemoryBytes;
    private long mostDiskBytes;

    @Override
    public Integer call() throws IOException {
        var day = new GeneratedDay(kind.shape, events, kind == Kind.SINGLE ? 1 : Integer.MAX_VALUE);
        Calibration calibration = Calibration.of(parameters());
        Genesis genesis = Genesis.create(List.of(), Settings.DEFAULT, List.of(), null);
        Origin origin = new Origin(Minutes.firstOf(DAY), 0, List.of(new Origin.Shard(1, HashRange.ALL)));
        Path folder = keep != null ? Files.createDirectory(keep) : Files.createTempDirectory("hushcount-bench-");
        try (CheckedFile catalogue = settingsFile == null
                        ? null
                        : GeneratedDay.writeCatalogue(kind.shape, DAY, folder.resolve(CATALOGUE));
                var copies =
                        new ThreeCopies(genesis, origin, folder, !leaderOnly, _ -> Optional.ofNullable(catalogue))) {
            var losses = new Losses(calibration, sample);
            play(day, calibration, copies, losses, folder.resolve("leader"));
            copies.audit(DAY);
            // The comparison knows only plain rollups.
            figures(day, copies)
                    .put(
                            "lost_share_by_key",
                            catalogue == null
                                    ? losses.shares()
                                    : losses.shares().subList(0, 1))
                    .print();
        } finally {
            if (keep == null) {
                Directories.deleteTree(folder);
            }
        }
        return 0;
    }

    private Parameters parameters() throws IOException {
        Settings settings = settingsFile == null ? null : SettingsToml.parse(Files.readString(settingsFile));
        List<KeySpec> chosen = settings != null ? settings.privacy().rollups() : rollups ? ROLLUPS : List.of();
        Parameters parameters = Parameters.of(2, 1e-9, Lookups.ANY, kind.caps, List.of("track", "region"), chosen)
                .withEstimation(Parameters.DEFAULT.estimation());
        return settings == null ? parameters : settings.watch().addTo(parameters, "track");
    }

    private void play(GeneratedDay day, Calibration calibration, ThreeCopies copies, Losses losses, Path leaderFolder)
            throws IOException {
        List<DayRules> news = List.of(new DayRules(
                DAY,
                calibration,
                Duration.ofHours(1).toMillis(),
                0,
                0,
                false,
                settingsFile == null ? null : CATALOGUE));
        List<String> fields = calibration.parameters().fields();
        SplittableRandom ids = new SplittableRandom(2);
        long loggedAtSnapshot = 0;
        for (int minute = 0; minute < Tree.MINUTES; minute++) {
            long[] generated = day.eventsOf(minute);
            for (int from = 0; from < generated.length; from += eventsAnEntry) {
                long millis =
                        Minutes.startMillis(Minutes.firstOf(DAY) + minute) + Minutes.MILLIS * from / generated.length;
                EventBatch.Writer batch = new EventBatch.Writer(fields);
                for (int event = from; event < Math.min(generated.length, from + eventsAnEntry); event++) {
                    long id = ids.nextLong();
                    GeneratedDay.write(generated[event], id, millis, fields, batch);
                    losses.offer(generated[event], id, minute);
                }
                copies.submit(new Request(news, millis, 0, List.of(batch.finish()), this), losses::read);
                news = List.of();
            }
            mostMemoryBytes = Math.max(mostMemoryBytes, copies.leader.judging.slotBytes());
            if (copies.loggedBytes - loggedAtSnapshot >= LOGGED_BYTES_A_SNAPSHOT || minute == Tree.MINUTES - 1) {
                loggedAtSnapshot = copies.loggedBytes;
                mostDiskBytes = Math.max(mostDiskBytes, diskBytesIn(leaderFolder));
                copies.takeSnapshots();
            }
        }
    }

    private Figures figures(GeneratedDay day, ThreeCopies copies) {
        Traffic traffic = copies.leader.files.traffic();
        Figures figures = new Figures()
                .put("listeners", day.listeners)
                .put("events", day.events)
                .put("counted_share", (double) counted / day.events)
                .put("leader_ns", copies.leader.nanosByPhase(day.events));
        if (!leaderOnly) {
            figures.put("cold_follower_ns", copies.cold.nanosByPhase(day.events))
                    .put("warm_follower_ns", copies.warm.nanosByPhase(day.events))
                    .put("three_copies_cold_ns", (copies.leader.nanos() + 2 * copies.cold.nanos()) / day.events)
                    .put("three_copies_warm_ns", (copies.leader.nanos() + 2 * copies.warm.nanos()) / day.events);
        }
        return figures.put("logged_bytes_an_event", (double) copies.loggedBytes / day.events)
                .put("written_bytes_an_event", (double) traffic.writtenBytes() / day.events)
                .put("leader_reads_for_100_events", 100.0 * traffic.reads() / day.events)
                .put("most_memory_bytes_a_listener", mostMemoryBytes / day.listeners)
                .put("most_disk_bytes_a_listener", mostDiskBytes / day.listeners);
    }

    /** A file with two links has one name in both places, and counts once. */
    private static long diskBytesIn(Path folder) throws IOException {
        Map<Path, Long> sizes = new HashMap<>();
        for (Path file : Directories.filesUnder(Files.createDirectories(folder))) {
            sizes.put(file.getFileName(), Files.size(file));
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public void committed(List<Verdicts> verdicts, long judgedMillis) {
        if (verdicts.getFirst().count(Verdict.DUPLICATE) + verdicts.getFirst().count(Verdict.RETRY) > 0) {
            throw new IllegalStateException("a new event was not judged by the caps");
        }
        counted += verdicts.getFirst().count(Verdict.COUNTED);
    }

    @Override
    public void failed() {
        throw new IllegalStateException("no proposal is lost here");
    }
}
