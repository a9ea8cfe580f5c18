package hushcount.server.ledger;

import hushcount.privacy.*;
import hushcount.server.cluster.Origin;
import hushcount.server.config.*;
import hushcount.server.ledger.state.*;
import hushcount.wire.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.zip.*;

/**
 * Wrote ledger-v1.zip, which FormatOneTest reads. Compile and run it against the libraries of commit 165311c only.
 *
 * <p>It is shortly after midnight. The snapshot has two days, two rollups, tallied events, listeners of all sizes, and the
 * notes of entries that were applied while it was written. The seed is a child's. A log has what followed each.
 */
public class WriteLedgerV1 {
    static final int DAY = 20_517;
    static final List<String> FIELDS = List.of("track", "region");
    static final Genesis GENESIS = new Genesis(
            "test", new Genesis.HashKey(1, 2), new Genesis.HashKey(3, 4), new Genesis.HashKey(5, 6), 8, List.of(),
            Settings.DEFAULT, List.of(), 0L);
    static final SplittableRandom RANDOM = new SplittableRandom(1);
    static final List<long[]> SENT = new ArrayList<>();
    static long time = Minutes.startMillis(Minutes.lastOf(DAY) - 3);

    public static void main(String[] args) throws IOException {
        Path folder = Files.createTempDirectory("ledger-v1");
        Origin origin = new Origin(Minutes.of(time), 0, List.of(new Origin.Shard(1, HashRange.ALL)));
        Ledger ledger = Ledger.empty(GENESIS, origin, origin.shards().getFirst());
        List<DayRules> rules = List.of(rules(DAY, new Caps(400, 5, 0)), rules(DAY + 1, new Caps(1_500, 25, 0, Repeats.SPACED)));
        ledger.apply(new Entry(rules, time, 0, List.of()));
        for (int step = 0; step < 30; step++) {
            ledger.apply(Entry.decode(entry(0)));
        }
        try (var log = new DataOutputStream(Files.newOutputStream(folder.resolve("ledger.log")))) {
            try (var file = new LedgerFile(folder.resolve("ledger")); Image image = ledger.image()) {
                for (byte[] piece = image.next(); piece != null; piece = image.next()) {
                    file.add(piece);
                    apply(ledger, entry(0), log);
                }
                file.commit();
            }
            Seed seed = new Seed(new Twin(GENESIS, ledger.upperHalf()), folder);
            for (int step = 0; step < 3; step++) {
                byte[] entry = entry(0);
                seed.twin().follow(entry, apply(ledger, entry, log));
                seed.step();
            }
            time += 60_000;
            Ledger child = seed.finish(apply(ledger, entry(2), log).split());
            try (var childLog = new DataOutputStream(Files.newOutputStream(folder.resolve("seed.log")))) {
                for (int step = 0; step < 5; step++) {
                    // Past the first day's lateness at last.
                    time += step == 3 ? 3_600_000 : 0;
                    byte[] entry = entry(0);
                    apply(ledger, entry, log);
                    apply(child, entry, childLog);
                }
            }
        }
        try (var zip = new ZipOutputStream(Files.newOutputStream(Path.of(args[0])))) {
            for (String name : List.of("ledger", "ledger.log", "seed", "seed.log")) {
                zip.putNextEntry(new ZipEntry(name));
                Files.copy(folder.resolve(name), zip);
            }
        }
    }

    static DayRules rules(int day, Caps caps) {
        List<KeySpec> rollups = List.of(new KeySpec(List.of("track"), 0.3), new KeySpec(List.of("region"), 0.1));
        Parameters parameters = Parameters.of(2, 1e-9, Lookups.ANY, caps, FIELDS, rollups)
                .withEstimation(Parameters.DEFAULT.estimation());
        return new DayRules(day, Calibration.of(parameters), 3_600_000, 300_000);
    }

    /** A fifth of the events are resent. */
    static byte[] entry(int child) {
        time += 20_000;
        var batch = new EventBatch.Writer(FIELDS);
        for (int index = 0; index < 400; index++) {
            long[] event = !SENT.isEmpty() && RANDOM.nextInt(5) == 0
                    ? SENT.get(RANDOM.nextInt(SENT.size()))
                    : new long[] {
                        RANDOM.nextInt(1 << RANDOM.nextInt(9)), RANDOM.nextLong(), time + RANDOM.nextInt(-99, 99) * 1000L,
                        RANDOM.nextInt(1 << RANDOM.nextInt(11)), RANDOM.nextInt(40)
                    };
            SENT.add(event);
            batch.add((event[0] / 2 + 1) * 0x9e3779b97f4a7c15L, (int) event[0], event[1], event[2])
                    .value("t" + event[3]).value("r" + event[4]);
        }
        return new Entry(List.of(), time, child, List.of(batch.finish())).encode();
    }

    /** Logs the entry, its answer, and the cursor with the digest of all rows so far. */
    static Ledger.Effects apply(Ledger ledger, byte[] entry, DataOutputStream log) throws IOException {
        Ledger.Effects effects = ledger.apply(Entry.decode(entry));
        ByteWriter cursor = new ByteWriter();
        ledger.end().writeTo(cursor);
        log.write(new ByteWriter().writeBytes(entry).writeBytes(Entry.encodeAnswer(effects.verdicts()))
                .writeBytes(cursor.toByteArray()).toByteArray());
        return effects;
    }
}
