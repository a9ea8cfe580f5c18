package hushcount.server.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.legacy.judge.Ledger;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.settings.Settings;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.shuffle.outbox.TagRow;
import hushcount.server.store.Directories;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import hushcount.wire.ByteWriter;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Stamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What the ledger's tests share. */
public final class Fixtures {
    public static final int DAY = 20_517;
    public static final int NOON = Minutes.firstOf(DAY) + 720;
    public static final List<String> FIELDS = List.of("track", "region");
    /** The files there have no names. */
    public static final Scratch SCRATCH = new Scratch(Path.of("target"));

    public static final Genesis GENESIS = new Genesis(
            "test",
            new Genesis.HashKey(1, 2),
            new Genesis.HashKey(3, 4),
            new Genesis.HashKey(5, 6),
            8,
            List.of(),
            Settings.DEFAULT,
            List.of(),
            Minutes.startMillis(NOON));

    private Fixtures() {}

    /** An event whose user and id are small numbers. */
    public record Event(int user, long id, long timeMillis, String track, String region) {
        public Event(int user, long id, long timeMillis, String track) {
            this(user, id, timeMillis, track, "US");
        }

        /** Users come in pairs that differ in the last 32 bits of their hash alone. */
        public long listenerHash() {
            return (user / 2 + 1) * 0x9e3779b97f4a7c15L;
        }

        public String valueOf(String field) {
            return field.equals("track") ? track : region;
        }
    }

    public static int[] allCounterShards() {
        return IntStream.range(0, GENESIS.counterShards()).toArray();
    }

    public static EventBatch batch(List<String> fields, List<Event> events) {
        return batch(fields, events, Stamp.NONE);
    }

    public static EventBatch batch(List<String> fields, List<Event> events, Stamp stamp) {
        EventBatch.Writer writer = new EventBatch.Writer(fields);
        for (Event event : events) {
            writer.add(event.listenerHash(), event.user(), event.id(), event.timeMillis());
            fields.forEach(field -> writer.value(event.valueOf(field)));
        }
        return writer.finish(stamp);
    }

    public static EventBatch batch(Event... events) {
        return batch(FIELDS, List.of(events));
    }

    /** Under these and without estimates, fixed caps add to no reserved key, so the rows are the events' own. */
    public static final RuleVersions WITHOUT_DELAYS = new RuleVersions(RuleVersions.NEWEST.capRule(), 3);

    /** With an hour's lateness and five minutes' earliness. */
    public static DayRules rules(int day, Caps caps) {
        return new DayRules(
                day,
                Calibration.of(Parameters.DEFAULT.withCaps(caps).withEstimation(Estimation.NONE), WITHOUT_DELAYS),
                Duration.ofHours(1).toMillis(),
                Duration.ofMinutes(5).toMillis());
    }

    public static Origin origin(int firstMinute, long notBeforeMillis) {
        return new Origin(firstMinute, notBeforeMillis, List.of(new Origin.Shard(1, HashRange.ALL)));
    }

    public static Ledger emptyLedger(Origin origin) {
        return Ledger.empty(GENESIS, SCRATCH, origin, origin.shards().getFirst());
    }

    public static List<Slice> slices(Chunk chunk) {
        return IntStream.range(0, GENESIS.counterShards())
                .mapToObj(shard -> new Slice(
                        shard,
                        chunk.body(),
                        chunk.header().start(shard),
                        chunk.header().length(shard)))
                .toList();
    }

    /** Sums the rows by key, which is written as its values with slashes between. */
    public static Map<String, Long> sums(List<Slice> slices) {
        Map<String, Long> sums = new HashMap<>();
        for (Slice slice : slices) {
            while (!TagRow.isIn(slice) && slice.next()) {
                List<String> values = KeyCodec.decode(slice.array(), slice.keyOffset(), slice.keyLength());
                int index = KeyCodec.keyIndex(slice.array(), slice.keyOffset());
                sums.merge(
                        (Tallies.isTally(index) ? index + ":" : "") + String.join("/", values),
                        slice.delta(),
                        Long::sum);
            }
        }
        return sums;
    }

    /** Whether a file under the folder has that number in plain. Also true if the files changed during the search. */
    public static boolean holdsInPlain(Path folder, long number) {
        String wanted = new String(new ByteWriter().writeLong(number).toByteArray(), ISO_8859_1);
        try {
            for (Path file : Directories.filesUnder(folder)) {
                if (Files.readString(file, ISO_8859_1).contains(wanted)) {
                    return true;
                }
            }
            return false;
        } catch (IOException changedMeanwhile) {
            return true;
        }
    }
}
