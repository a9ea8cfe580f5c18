package hushcount.server.ledger.legacy.judge;

import static hushcount.server.ledger.Fixtures.DAY;
import static hushcount.server.ledger.Fixtures.FIELDS;
import static hushcount.server.ledger.Fixtures.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.SelfSetting;
import hushcount.server.ledger.Fixtures;
import hushcount.server.ledger.Fixtures.Event;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.ReferenceLedger;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.view.Origin;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Drives shards through random entries, midnights and splits. Their verdicts and rows must be the reference's, and a twin
 * that keeps being rebuilt from an image and the log must give the same bytes.
 */
class LedgerModelTest {
    private static final List<Calibration> PLANS = Stream.concat(
                    Stream.of(
                                    Parameters.DEFAULT.withCaps(new Caps(30, 3, 0)),
                                    Parameters.DEFAULT.withCaps(new Caps(1_000, 2, 150, Repeats.SPACED)),
                                    Parameters.DEFAULT
                                            .withCaps(new Caps(2_000, 2, 150, Repeats.SPACED))
                                            .withVersions(RuleVersions.FIRST),
                                    // What a filter overstates cannot show under caps this loose, and tallies would
                                    // show it.
                                    Parameters.of(
                                            2,
                                            1e-9,
                                            Lookups.ANY,
                                            new Caps(Caps.MAX_POINTS, 1_000, 300),
                                            FIELDS,
                                            List.of()),
                                    Parameters.of(
                                            2,
                                            1e-9,
                                            Lookups.ANY,
                                            new Caps(Caps.MAX_POINTS, 1_000, 300),
                                            FIELDS,
                                            List.of(new KeySpec(List.of("track"), 0.3))),
                                    // Ids expire.
                                    Parameters.of(
                                                    2,
                                                    1e-9,
                                                    Lookups.ANY,
                                                    new Caps(Caps.MAX_POINTS, 1_000, 300),
                                                    FIELDS,
                                                    List.of(new KeySpec(List.of("track"), 0.3)))
                                            .withVersions(new RuleVersions(2, 2)),
                                    Parameters.of(
                                                    2,
                                                    1e-9,
                                                    Lookups.ANY,
                                                    new Caps(900, 9, 0),
                                                    FIELDS,
                                                    List.of(new KeySpec(List.of("track"), 0.3)))
                                            .withVersions(RuleVersions.FIRST),
                                    Parameters.of(
                                                    2,
                                                    1e-9,
                                                    Lookups.ANY,
                                                    new Caps(60, 3, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS),
                                                    FIELDS,
                                                    List.of(
                                                            new KeySpec(List.of("track"), 0.3),
                                                            new KeySpec(
                                                                    List.of("region"),
                                                                    0.1,
                                                                    new RollupCaps(90, 20, Repeats.SPACED))))
                                            .withEstimation(Parameters.DEFAULT.estimation()),
                                    Parameters.of(
                                            2, 1e-9, Lookups.ANY, new Caps(500, 4, 9), List.of("track"), List.of()))
                            .map(Calibration::of),
                    // Its filter holds about half of all keys.
                    Stream.of(new PreferredKeys("7/73v9/9e/s=").onDayWith(50, 3)))
            .toList();

    @Test
    void agreesWithTheReference() {
        Set<Verdict> seen = EnumSet.noneOf(Verdict.class);
        for (int seed = 0; seed < Integer.getInteger("seeds", 25); seed++) {
            new Run(seed, seen).play();
        }
        assertThat(seen).isEqualTo(EnumSet.complementOf(EnumSet.of(Verdict.INVALID)));
    }

    private static final class Run {
        private final int seed;
        private final SplittableRandom random;
        private final Set<Verdict> seen;
        private final List<Shard> shards = new ArrayList<>();
        private final List<Event> sent = new ArrayList<>();
        private final Map<Integer, Map<String, Long>> counts = new HashMap<>();
        private long time = Minutes.startMillis(Minutes.lastOf(DAY) - 40);
        private final ReferenceLedger reference = new ReferenceLedger(time).withoutNotes();

        Run(int seed, Set<Verdict> seen) {
            this.seed = seed;
            this.random = new SplittableRandom(seed);
            this.seen = seen;
            Origin origin = Fixtures.origin(Minutes.of(time), 0);
            shards.add(new Shard(Fixtures.emptyLedger(origin), Fixtures.emptyLedger(origin)));
        }

        void play() {
            for (int step = 0; step < 120; step++) {
                time += random.nextInt(30) == 0 ? random.nextLong(9 * 3_600_000) : random.nextLong(-20_000, 90_000);
                List<String> fields = random.nextInt(12) == 0 ? List.of("track") : FIELDS.reversed();
                step(
                        fields,
                        Stream.generate(this::event).limit(random.nextInt(150)).toList());
            }
            time += 24 * 3_600_000;
            step(FIELDS, List.of());
            assertThat(counts).as("seed %d", seed).isEqualTo(reference.counts);
            shards.forEach(Shard::close);
        }

        /** Every shard gets every event, and must leave those of the other shards at retry. */
        private void step(List<String> fields, List<Event> events) {
            List<DayRules> news = random.nextInt(4) == 0 ? List.of(rules()) : List.of();
            reference.advance(news, time);
            Verdicts merged = new Verdicts(events.size());
            for (int index = 0; index < shards.size(); index++) {
                int child = shards.size() < 4 && random.nextInt(50) == 0 ? shards.size() + 1 : 0;
                Verdicts verdicts =
                        shards.get(index).apply(new Entry(news, time, child, List.of(Fixtures.batch(fields, events))));
                for (int event = 0; event < events.size(); event++) {
                    if (verdicts.verdict(event) != Verdict.RETRY) {
                        assertThat(merged.verdict(event)).isEqualTo(Verdict.RETRY);
                        merged.copy(event, verdicts, event);
                    }
                }
            }
            for (int event = 0; event < events.size(); event++) {
                assertThat(new ReferenceLedger.Ruling(merged.verdict(event), merged.minute(event)))
                        .as("seed %d, %s", seed, events.get(event))
                        .isEqualTo(reference.judge(events.get(event), fields));
                seen.add(merged.verdict(event));
            }
        }

        private DayRules rules() {
            return new DayRules(
                    Minutes.day(Minutes.of(time)) + random.nextInt(2),
                    PLANS.get(random.nextInt(PLANS.size())),
                    List.of(0L, 600_000L, 3_600_000L, 86_400_000L).get(random.nextInt(4)),
                    random.nextInt(3) * 900_000L);
        }

        private Event event() {
            long when = time + random.nextLong(-2_000_000, 2_000_000) / (1L << random.nextInt(10));
            if (!sent.isEmpty() && random.nextInt(5) == 0) {
                Event old = sent.get(random.nextInt(sent.size()));
                return random.nextBoolean() ? old : new Event(random.nextInt(2) ^ old.user(), old.id(), when, "t0");
            }
            int user = random.nextInt(1 << random.nextInt(8));
            String track = "t" + random.nextInt(1 << random.nextInt(11));
            sent.add(new Event(user, random.nextLong(), when, track, random.nextBoolean() ? "US" : "Perú"));
            return sent.getLast();
        }

        private final class Shard {
            private final Ledger steady;
            private Ledger twin;
            private Cursor read;
            private @Nullable Image image;
            private final List<byte[]> pieces = new ArrayList<>();
            private final List<byte[]> logSinceImage = new ArrayList<>();

            Shard(Ledger steady, Ledger twin) {
                this.steady = steady;
                this.twin = twin;
                this.read = steady.end();
            }

            Verdicts apply(Entry entry) {
                Ledger.Effects effects = steady.apply(entry);
                Ledger.Effects again = twin.apply(Entry.decode(entry.encode()));
                assertThat(Entry.encodeAnswer(again.verdicts())).isEqualTo(Entry.encodeAnswer(effects.verdicts()));
                assertThat(twin.end()).isEqualTo(steady.end());
                for (int index = 0; index < effects.chunks().size(); index++) {
                    assertThat(again.chunks().get(index).body())
                            .isEqualTo(effects.chunks().get(index).body());
                    count(effects.chunks().get(index));
                }
                if (effects.split() != null) {
                    Ledger child = restore(effects.split().image());
                    shards.add(new Shard(
                            child, restore(Objects.requireNonNull(again.split()).image())));
                    assertThat(child.end().sealedMinute())
                            .isEqualTo(steady.end().sealedMinute());
                }
                logSinceImage.add(entry.encode());
                advanceImage();
                return Entry.decodeAnswer(Entry.encodeAnswer(effects.verdicts()))
                        .getFirst();
            }

            private void count(Chunk chunk) {
                assertThat(chunk.header().from()).isEqualTo(read);
                Fixtures.sums(Fixtures.slices(chunk))
                        .forEach((key, sum) -> counts.computeIfAbsent(read.openMinute(), _ -> new HashMap<>())
                                .merge(key, sum, Long::sum));
                read = chunk.header().next();
            }

            /** Takes the twin's image a piece at a time, and then replaces the twin as a restart would. */
            private void advanceImage() {
                if (random.nextInt(3) != 0) {
                    return;
                }
                if (image == null) {
                    image = twin.image();
                    pieces.clear();
                    logSinceImage.clear();
                    return;
                }
                byte[] piece = image.next();
                if (piece != null) {
                    pieces.add(piece);
                    return;
                }
                close(twin);
                twin = restore(pieces);
                for (byte[] entry : logSinceImage) {
                    try (var _ = twin.apply(Entry.decode(entry)).split()) {
                        assertThat(twin.end().seq())
                                .isLessThanOrEqualTo(steady.end().seq());
                    }
                }
                assertThat(twin.standing()).isEqualTo(steady.standing());
            }

            void close() {
                steady.close();
                close(twin);
            }

            private void close(Ledger ledger) {
                if (image != null) {
                    image.close();
                    image = null;
                }
                ledger.close();
            }
        }
    }

    private static Ledger restore(Image image) {
        try (image) {
            return restore(
                    Stream.generate(image::next).takeWhile(Objects::nonNull).toList());
        }
    }

    private static Ledger restore(List<byte[]> pieces) {
        Ledger ledger = Ledger.restore(GENESIS, Fixtures.SCRATCH, pieces.getFirst());
        pieces.stream().skip(1).forEach(ledger::load);
        return ledger;
    }
}
