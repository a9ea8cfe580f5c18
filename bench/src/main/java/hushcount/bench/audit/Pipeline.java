package hushcount.bench.audit;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Prices;
import hushcount.server.catalogue.CheckedFile;
import hushcount.server.catalogue.KnownKey;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.counter.file.Archive;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.serve.LookUp;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.Position;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.settings.Settings;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One day of a ledger shard and a counter shard, with the counter's file and look-up. Minutes are of the day. */
final class Pipeline implements AutoCloseable {
    static final int DAY = 20_517;
    private static final int MIDNIGHT = Minutes.firstOf(DAY);
    private static final Genesis.HashKey KEY = new Genesis.HashKey(1, 2);
    private static final Genesis GENESIS =
            new Genesis("audit", KEY, KEY, KEY, 1, List.of(), Settings.DEFAULT, List.of(), null);
    private static final Origin ORIGIN = new Origin(MIDNIGHT, 0, List.of(new Origin.Shard(1, HashRange.ALL)));

    private final KeyHasher hasher = new KeyHasher(KEY);
    private final Path file = Files.createTempFile("hushcount-audit-", ".log");
    private final Path scratch = file.resolveSibling(file.getFileName() + ".pages");
    private final Pages pages;
    private final Calibration calibration;
    private final Bug bug;
    private final List<KnownKey> knownKeys;
    private final SplittableRandom secrets;
    private final DayRules rules;
    private final LoneLedger ledger;
    private DayLog log = new DayLog(file);
    private Plan plan;
    private DayTally counter;

    private record LedgersFiles(@Nullable CheckedFile catalogue, Prices prices) implements LocalFiles {
        @Override
        public Optional<CheckedFile> content(String id) {
            return Optional.ofNullable(catalogue);
        }

        @Override
        public Optional<Prices> priceTable(String file) {
            return Optional.of(prices);
        }
    }

    /** The seed fixes the day's secret. A day with prices has {@link Game#PRICES}. */
    Pipeline(Calibration calibration, Bug bug, long seed) throws IOException {
        this(calibration, bug, seed, Environment.SYSTEM.memoryBytes());
    }

    Pipeline(Calibration calibration, Bug bug, long seed, long machineBytes) throws IOException {
        this(calibration, bug.inLedger(calibration), null, bug, List.of(), seed, machineBytes);
    }

    Pipeline(Calibration calibration, List<KnownKey> knownKeys, long seed) throws IOException {
        this(calibration, calibration, null, Bug.NONE, knownKeys, seed, Environment.SYSTEM.memoryBytes());
    }

    /** For a day with a frozen catalogue, whose ledger may have been handed another plan than its counter. */
    Pipeline(Calibration calibration, Calibration inLedger, CheckedFile catalogue, long seed) throws IOException {
        this(calibration, inLedger, catalogue, Bug.NONE, List.of(), seed, Environment.SYSTEM.memoryBytes());
    }

    private Pipeline(
            Calibration calibration,
            Calibration inLedger,
            @Nullable CheckedFile catalogue,
            Bug bug,
            List<KnownKey> knownKeys,
            long seed,
            long machineBytes)
            throws IOException {
        this.knownKeys = knownKeys;
        ledger = new LoneLedger(GENESIS, ORIGIN, new LedgersFiles(catalogue, bug.inLedger(Game.PRICES)));
        pages = new Pages(scratch, machineBytes);
        this.calibration = calibration;
        this.bug = bug;
        secrets = new SplittableRandom(seed);
        rules = new DayRules(
                DAY,
                inLedger,
                Settings.DEFAULT.lateness().limit().toMillis(),
                Settings.DEFAULT.earliness().toMillis(),
                0,
                false,
                catalogue == null ? null : catalogue.id());
        plan = newPlan();
        counter = new DayTally(
                new Identity(0, DAY, MIDNIGHT, plan.fingerprint()), plan, hasher, pages, MIDNIGHT, Position.of(ORIGIN));
        counter.addKnownKeys(knownKeys);
    }

    static long millis(int minute) {
        return Minutes.startMillis(MIDNIGHT + minute);
    }

    /** Closes all minutes before this one, and then judges the events. */
    void send(int minute, EventBatch... batches) {
        for (Chunk chunk : judge(minute, List.of(batches))) {
            Slice rows = bug.onTheWay(chunk);
            counter.accept(
                    chunk.header().from(),
                    new DeltaFeed.Deltas(List.of(rows), chunk.header().next(), null));
            for (boolean closed = true; closed; ) {
                closed = counter.closeMinute();
            }
        }
    }

    private List<Chunk> judge(int minute, List<EventBatch> batches) {
        try {
            return ledger.judge(rules, millis(minute), batches);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Saves the closed minutes, which are read from the file from then on. */
    DayContents save() throws IOException {
        DayContents saved;
        do {
            saved = log.append(counter.checkpoint(counter.closedMinute()));
            counter.saved(saved);
        } while (counter.savedMinute() < counter.closedMinute());
        return saved;
    }

    /** Brings both shards back from their saved bytes. The open minute must have no events yet. */
    void crash() throws IOException {
        save();
        counter.close();
        log.close();
        log = new DayLog(file);
        log.recover();
        plan = bug == Bug.FRESH_NOISE ? newPlan() : plan;
        counter = DayTally.restore(Objects.requireNonNull(log.contents()), plan, hasher, pages);
        counter.addKnownKeys(knownKeys);
        ledger.restart(bug != Bug.FORGOTTEN_CAPS);
    }

    /** Writes the saved minutes as a closed day's file. The caller closes the archive. */
    Archive archive(Path path) throws IOException {
        Archive.write(Objects.requireNonNull(log.contents()), path);
        return Archive.open(path);
    }

    Path file() {
        return file;
    }

    Path scratch() {
        return scratch;
    }

    History history() {
        return counter.history();
    }

    List<KeyCounts> lookUp(History history, List<byte[]> keys, int[] minutes) {
        ByteReader answer = new ByteReader(LookUp.answer(
                history, counter.closedMinute() - MIDNIGHT, hasher, new ByteReader(LookUp.question(minutes, keys))));
        return Stream.generate(() -> LookUp.readNext(answer, minutes.length))
                .limit(keys.size())
                .toList();
    }

    @Override
    public void close() throws IOException {
        ledger.close();
        counter.close();
        log.close();
        Files.delete(file);
        Files.deleteIfExists(scratch);
    }

    private Plan newPlan() {
        byte[] secret = new byte[32];
        secrets.nextBytes(secret);
        return Plan.of(
                new DayPlan(
                        DAY,
                        bug.inCounter(calibration),
                        new DaySecret(HexFormat.of().formatHex(secret))),
                _ -> Optional.of(Game.PRICES));
    }
}
