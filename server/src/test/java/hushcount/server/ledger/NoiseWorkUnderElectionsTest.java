package hushcount.server.ledger;

import static hushcount.server.ledger.BareLedgers.until;
import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static hushcount.server.ledger.Fixtures.NOON;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Tree;
import hushcount.privacy.noise.Publisher;
import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.Position;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Salting;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Feeds a counter from a ledger on real Raft, and counts the Gaussians that it draws. That the controller keeps its seed through
 * elections too is shown by the simulation's {@code SaltsUnderFaultsTest}.
 */
class NoiseWorkUnderElectionsTest {
    private static final int MINUTES = 6;
    private static final int TRACKS = 100;

    @TempDir
    Path root;

    /** In Gaussians: by minute for its rows and for its release, and for one value of the last. */
    private record Work(List<Long> rows, List<Long> releases, long value) {}

    @Test
    void aNewLeaderInEveryMinuteAddsNoWorkToAValueOrARelease() throws IOException {
        Work steady = count(false);
        assertThat(steady.rows().getFirst())
                .as("the bars of keys that are not listed")
                .isPositive();
        assertThat(steady.releases()).containsOnly(0L);
        assertThat(steady.value()).isBetween(1L, 3L * Tree.LEVELS);

        assertThat(count(true)).isEqualTo(steady);
    }

    private Work count(boolean changesLeaders) throws IOException {
        Path folder = Files.createDirectory(root.resolve("changes-" + changesLeaders));
        List<String> members = new ArrayList<>(List.of("a", "b", "c"));
        try (BareLedgers ledgers = new BareLedgers(folder, List.copyOf(members));
                DayTally tally = counterOf(ledgers, folder)) {
            Plan plan = tally.history().plan();
            Publisher publisher = plan.publisher(tally.history().salts());
            ledgers.send(1, playsOnEachTrack(plan.calibration().floor(0)));
            List<Long> rows = new ArrayList<>();
            List<Long> releases = new ArrayList<>();
            for (int minute = NOON; minute < NOON + MINUTES; minute++) {
                Collections.rotate(members, changesLeaders ? 1 : 0);
                ledgers.place(new LedgerShard(1, HashRange.ALL, Placement.on(List.copyOf(members)), 0, 0, null));
                until(() -> ledgers.copy(members.getFirst(), 1)
                        .filter(LedgerCopy::leader)
                        .isPresent());
                ledgers.setClock(minute + 1);
                rows.add(drawnBy(publisher, () -> feedMinute(ledgers.on(members.getFirst()), tally)));
                releases.add(
                        drawnBy(publisher, () -> assertThat(tally.closeMinute()).isTrue()));
            }
            byte[] key = KeyCodec.encode(0, List.of("t0", "US"));
            int last = Minutes.ofDay(tally.closedMinute());
            publisher.under(tally.history().salts());
            return new Work(rows, releases, drawnBy(publisher, () -> publisher.publish(key, 0, key.length, last, 0)));
        }
    }

    private static DayTally counterOf(BareLedgers ledgers, Path folder) {
        Plan plan = Plan.of(ledgers.current().schedule().day(DAY).orElseThrow().plan());
        var tally = new DayTally(
                new Identity(0, DAY, NOON, plan.fingerprint()),
                plan,
                new KeyHasher(GENESIS.countKey()),
                new Pages(folder, 1 << 30),
                NOON,
                Position.of(ledgers.current().topology().origin()));
        tally.follow(new Salting(List.of(new Salting.Draw(NOON, 7)), Salting.NONE.custody()));
        return tally;
    }

    private static Event[] playsOnEachTrack(long plays) {
        return IntStream.range(0, Math.toIntExact(TRACKS * plays))
                .mapToObj(play -> new Event(play, play, Minutes.startMillis(NOON), "t" + play % TRACKS))
                .toArray(Event[]::new);
    }

    private static void feedMinute(LedgerService ledger, DayTally tally) {
        while (!tally.wanted().isEmpty()) {
            Cursor from = tally.wanted().iterator().next();
            tally.accept(from, (Deltas) ledger.feed().pull(from, new int[] {0}).join());
        }
    }

    private static long drawnBy(Publisher publisher, Runnable work) {
        long before = publisher.gaussiansDrawn();
        work.run();
        return publisher.gaussiansDrawn() - before;
    }
}
