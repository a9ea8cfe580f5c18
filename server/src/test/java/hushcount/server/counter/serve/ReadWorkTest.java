package hushcount.server.counter.serve;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.counter.Reference;
import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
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
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Counts what reads do on two days that differ by one listener, who plays keys that were listed long before. */
class ReadWorkTest {
    private static final int DAY = 20_500;
    private static final int MIDNIGHT = Minutes.firstOf(DAY);
    private static final KeyHasher HASHER = new KeyHasher(new HashKey(3, 4));
    private static final Plan PLAN = Plan.of(new Reference(DAY, Parameters.DEFAULT).plan);
    private static final List<byte[]> HITS = keys(0, 8);
    private static final List<byte[]> OTHERS = keys(100, 105);
    private static final List<byte[]> TALLIES = Tallies.keys(Parameters.DEFAULT, 0, List.of());
    private static final int LAST = 330;

    @TempDir
    Path root;

    @Test
    void aReadTouchesTheSameRunsWheneverItsKeysWereLastPlayed() throws IOException {
        List<Consumer<History>> reads = List.of(
                history -> scan(new ShardReleases(1 << 28, HASHER), history, top(LAST)),
                history -> scan(
                        new ShardReleases(1 << 28, HASHER),
                        history,
                        new Scan(LAST, 200, KeyFilter.all(0), true, null, 1)),
                history -> scan(new ShardReleases(1 << 28, HASHER), history, download(LAST)),
                history -> LookUps.one(history, HASHER, TALLIES.getFirst(), MIDNIGHT + LAST));
        try (Day without = new Day(-1);
                Day with = new Day(315)) {
            for (Consumer<History> read : reads) {
                assertThat(runsRead(with.history(), read))
                        .isEqualTo(runsRead(without.history(), read))
                        .isEqualTo(without.history().through(LAST, Kind.RUN).size());
            }
        }
    }

    @Test
    void aPlayInAQuietMinuteAddsNoRunToARead() throws IOException {
        try (Day without = new Day(-1);
                Day with = new Day(LAST - 1)) {
            assertThat(with.history().through(LAST, Kind.RUN))
                    .hasSize(without.history().through(LAST, Kind.RUN).size() + 1);
            for (int minute = 0; minute <= LAST; minute++) {
                assertThat(with.history().runsBefore(minute))
                        .hasSameSizeAs(without.history().runsBefore(minute));
                assertThat(with.history().runsAround(minute))
                        .hasSameSizeAs(without.history().runsAround(minute));
            }
        }
    }

    @Test
    void theNewestMinuteIsReadFromTheTableEvenIfNobodyPlayed() throws IOException {
        try (Day day = new Day(-1)) {
            day.count(new ByteWriter());
            assertThat(day.history().newestThrough(LAST + 1)).isPresent();
        }
    }

    @Test
    void laterReleasesSkipEarlierSpansAndAnswerTheSame() throws IOException {
        try (Day day = new Day(LAST)) {
            ShardReleases shared = new ShardReleases(1 << 28, HASHER);
            for (int minute : new int[] {290, 310, 325, 150, 329, 300, 0}) {
                assertThat(scan(shared, day.history(), download(minute)))
                        .isEqualTo(scan(new ShardReleases(1 << 28, HASHER), day.history(), download(minute)));
            }
            assertThat(runsRead(day.history(), history -> {
                        ShardReleases warm = new ShardReleases(1 << 28, HASHER);
                        scan(warm, day.history(), top(LAST - 1));
                        scan(warm, history, top(LAST));
                    }))
                    .isEqualTo(day.history().through(LAST, Kind.RUN).size() - 2);
        }
    }

    /** Each run here is one block. A read has touched it if damage to it stops the read. */
    private static int runsRead(History sound, Consumer<History> read) {
        int touched = 0;
        for (Section run : sound.through(LAST, Kind.RUN)) {
            byte[] bytes = run.content().toArray(ValueLayout.JAVA_BYTE);
            bytes[0] ^= 1;
            List<Section> sections = new ArrayList<>(sound.sections());
            sections.set(
                    sections.indexOf(run),
                    new Section(Kind.RUN, run.first(), run.last(), MemorySegment.ofArray(bytes), run.checksum()));
            try {
                read.accept(new History(PLAN, sound.salts(), sound.keys(), sections, sound.newest()));
            } catch (DamageException e) {
                touched++;
            }
        }
        return touched;
    }

    private static byte[] scan(ShardReleases releases, History history, Scan scan) {
        return releases.get(0, history, scan)
                .scan(scan, history, Catalogue.EMPTY)
                .encode();
    }

    private static Scan top(int minute) {
        return new Scan(minute, Scan.NO_MINUTE, KeyFilter.all(0), true, null, 1);
    }

    private static Scan download(int minute) {
        return new Scan(minute, Scan.NO_MINUTE, KeyFilter.all(0), false, null, 1000);
    }

    private static List<byte[]> keys(int from, int to) {
        return IntStream.range(from, to).mapToObj(Reference::key).toList();
    }

    /** Others play in every fifteenth minute. The hits are listed in the first, and one more key late in the day. */
    private final class Day implements AutoCloseable {
        private final DayLog log;
        private final DayTally tally;

        Day(int targetsMinute) throws IOException {
            Origin origin = new Origin(MIDNIGHT, 0, List.of(new Origin.Shard(1, HashRange.ALL)));
            Identity identity = new Identity(0, DAY, MIDNIGHT, PLAN.fingerprint());
            log = new DayLog(root.resolve("day" + targetsMinute));
            tally = new DayTally(
                    identity,
                    PLAN,
                    HASHER,
                    new Pages(root, Environment.SYSTEM.memoryBytes()),
                    MIDNIGHT,
                    Position.of(origin));
            for (int minute = 0; minute <= LAST; minute++) {
                ByteWriter rows = new ByteWriter();
                play(rows, HITS, minute == 0 ? 10_000 : minute == targetsMinute ? 1 : 0);
                play(rows, TALLIES, minute == 0 || minute == targetsMinute ? 1 : 0);
                play(rows, OTHERS, minute % 15 == 0 ? 1 : 0);
                play(rows, OTHERS.subList(0, 1), minute == 315 ? 10_000 : 0);
                count(rows);
            }
            tally.saved(log.append(tally.checkpoint(MIDNIGHT + LAST)));
        }

        History history() {
            return tally.history();
        }

        void count(ByteWriter rows) {
            Cursor from = tally.wanted().iterator().next();
            Cursor next = new Cursor(1, from.seq() + 1, 0, from.openMinute());
            tally.accept(from, new Deltas(List.of(new Slice(0, rows.array(), 0, rows.size())), next, null));
            assertThat(tally.closeMinute()).isTrue();
        }

        @Override
        public void close() {
            tally.close();
            log.close();
        }

        private static void play(ByteWriter rows, List<byte[]> keys, int times) {
            if (times > 0) {
                keys.forEach(key -> Slice.writeRow(rows, key, 0, key.length, times));
            }
        }
    }
}
