package hushcount.server.counter.serve;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.Position;
import hushcount.server.identity.Genesis.HashKey;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.view.Origin;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Makes, feeds, saves and reads one shard's day, with two ledgers and no threads. */
final class ShardDays {
    static final int DAY = 20_500;
    static final int MIDNIGHT = Minutes.firstOf(DAY);
    static final KeyHasher HASHER = new KeyHasher(new HashKey(3, 4));
    static final Plan PLAN = Plan.of(new Reference(DAY, Parameters.DEFAULT).plan);
    static final List<byte[]> KEYS =
            IntStream.range(0, 40).mapToObj(Reference::key).toList();

    private ShardDays() {}

    static List<Integer> ordinals(History history) {
        return KEYS.stream()
                .map(key -> history.keys().ordinalOf(HASHER.id(key)))
                .toList();
    }

    static DayTally restored(DayContents log, Path root) {
        return DayTally.restore(log, PLAN, HASHER, new Pages(root, Environment.SYSTEM.memoryBytes()));
    }

    static DayTally empty(Path root) {
        return empty(root, PLAN);
    }

    static DayTally empty(Path root, Plan plan) {
        HashRange any = new HashRange(0, -1);
        Origin origin = new Origin(MIDNIGHT, 0, List.of(new Origin.Shard(1, any), new Origin.Shard(2, any)));
        return new DayTally(
                new Identity(0, DAY, MIDNIGHT, plan.fingerprint()),
                plan,
                HASHER,
                new Pages(root, Environment.SYSTEM.memoryBytes()),
                MIDNIGHT,
                Position.of(origin));
    }

    static DayLog recovered(Path path) throws IOException {
        DayLog log = new DayLog(path);
        log.recover();
        return log;
    }

    static DayContents save(DayTally tally, DayLog log, int minute) throws IOException {
        countThrough(tally, minute, new Random(0));
        DayContents contents = log.append(tally.checkpoint(MIDNIGHT + minute));
        tally.saved(contents);
        return contents;
    }

    /** A minute's events depend on the minute alone. Chance decides their order, their summing and their ledger. */
    static void countThrough(DayTally tally, int last, Random chance) {
        for (int minute = tally.closedMinute() + 1; minute <= MIDNIGHT + last; minute++) {
            List<int[]> rows = new ArrayList<>();
            Random events = new Random(minute);
            for (int i = 0; i < 12; i++) {
                int key = events.nextInt(1 + events.nextInt(30));
                int count = 2 + events.nextInt(900);
                int part = chance.nextInt(count);
                rows.add(new int[] {key, count - part});
                rows.add(new int[] {key, part});
            }
            rows.removeIf(row -> row[1] == 0);
            Collections.shuffle(rows, chance);
            List<Cursor> ledgers = new ArrayList<>(tally.wanted());
            Collections.shuffle(ledgers, chance);
            int cut = chance.nextInt(rows.size());
            send(tally, ledgers.getFirst(), rows.subList(0, cut));
            assertThat(tally.closeMinute()).isFalse();
            send(tally, ledgers.getFirst(), rows);
            send(tally, ledgers.getLast(), rows.subList(cut, rows.size()));
            assertThat(tally.closeMinute()).isTrue();
        }
    }

    static void countOneMinute(DayTally tally, List<byte[]> keys, int fromEachLedger) {
        ByteWriter rows = new ByteWriter();
        keys.forEach(key -> Slice.writeRow(rows, key, 0, key.length, fromEachLedger));
        tally.wanted().forEach(ledger -> send(tally, ledger, rows));
        assertThat(tally.closeMinute()).isTrue();
    }

    static void send(DayTally tally, Cursor from, List<int[]> rows) {
        ByteWriter bytes = new ByteWriter();
        rows.forEach(row -> Slice.writeRow(bytes, KEYS.get(row[0]), 0, KEYS.get(row[0]).length, row[1]));
        send(tally, from, bytes);
    }

    static void send(DayTally tally, Cursor from, ByteWriter bytes) {
        Cursor next = new Cursor(from.shard(), from.seq() + 1, from.head() + 1, from.openMinute());
        tally.accept(from, new Deltas(List.of(new Slice(0, bytes.array(), 0, bytes.size())), next, null));
    }

    /** The bytes of every key's series and of the last release. */
    static byte[] read(History history, int last) {
        byte[] question = LookUp.question(IntStream.rangeClosed(0, last).toArray(), KEYS);
        Scan scan = new Scan(last, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1000);
        Scan.Answer release =
                new ShardReleases(1 << 28, HASHER).get(0, history, scan).scan(scan, history, Catalogue.EMPTY);
        assertThat(release.rows()).isNotEmpty();
        return new ByteWriter()
                .writeRaw(LookUp.answer(history, last, HASHER, new ByteReader(question)))
                .writeRaw(release.encode())
                .toByteArray();
    }
}
