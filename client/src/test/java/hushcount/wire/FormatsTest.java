package hushcount.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.wire.RouteTable.Node;
import hushcount.wire.RouteTable.Shard;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FormatsTest {
    private static final long NOW = 1_772_773_207_120L;
    private static final List<String> FIELDS = List.of("track", "region");
    private static final List<Node> NODES = List.of(new Node("n1", "a.example", 7701), new Node("n2", "::1", 7711));
    private static final IdHasher HASHER = new IdHasher(1, 2, 3, 4);

    private static EventBatch batch() {
        EventBatch.Writer writer = new EventBatch.Writer(FIELDS);
        writer.add(5, -6, 7, NOW).value("trk:77").value("US");
        writer.add(-5, 6, -7, NOW - 3).value("é".repeat(100)).value("日本");
        return writer.finish();
    }

    private static RouteTable route(HashRange first, HashRange second) {
        return new RouteTable(9, HASHER, FIELDS, List.of(new Shard(4, first, NODES), new Shard(2, second, NODES)));
    }

    private static RouteTable route() {
        return route(HashRange.ALL.split(2).getFirst(), HashRange.ALL.split(2).getLast());
    }

    private static Verdicts everyVerdict() {
        Verdicts verdicts = new Verdicts(2 * Verdict.values().length);
        for (int i = 0; i < verdicts.size(); i++) {
            verdicts.set(i, Verdict.of(i / 2), 29_546_220 - i % 3);
        }
        return verdicts;
    }

    private static byte[] answer() {
        return Ingest.encodeAnswer(List.of(
                new Ingest.Judged(everyVerdict()),
                new Ingest.NotLeader("n2"),
                new Ingest.NotLeader(null),
                new Ingest.StaleRoute(),
                new Ingest.Busy(),
                new Ingest.Fenced(1L << 40)));
    }

    @Test
    void theLoggedBytesOfABatchNeverChange() {
        EventBatch batch =
                new EventBatch.Writer(List.of("k")).add(1, 2, 3, 64).value("v").finish(new Stamp(4, 5));

        assertThat(HexFormat.of().formatHex(batch.toByteArray()))
                .isEqualTo("02" + "01000000" + "0400000000000000" + "0500000000000000" + "01016b" + "0100000000000000"
                        + "02000000" + "0300000000000000" + "8001" + "0176");
    }

    @Test
    void columnsHoldTheEventsOfARangeAsACursorReadsThem() {
        EventBatch.Cursor expected = batch().cursor();
        expected.next();
        expected.next();
        EventBatch.Cursor cursor = batch().cursor();
        EventColumns columns = new EventColumns(2);

        assertThat(cursor.fill(columns, HashRange.ALL.split(2).getLast())).isTrue();
        assertThat(columns.size()).isOne();
        assertThat(List.of(columns.listenerHashes[0], columns.fingerprints[0], columns.timesMillis[0]))
                .containsExactly(-5L, -7L, NOW - 3);
        assertThat(List.of(
                        columns.indexes[0], columns.listenerTags[0], columns.valuesOffsets[0], columns.valuesEnds[0]))
                .containsExactly(1, 6, expected.valuesOffset(), expected.valuesEnd());
        assertThat(cursor.fill(columns, HashRange.ALL)).isFalse();
    }

    @Test
    void aCursorReadsWhatWasWritten() {
        EventBatch batch = Ingest.decodeRequest(Ingest.encodeRequest(List.of(new Ingest.Part(300, batch()))))
                .getFirst()
                .batch();
        EventBatch.Cursor event = batch.cursor();

        assertThat(batch.fields()).isEqualTo(FIELDS);
        assertThat(event.next()).isTrue();
        assertThat(event.next()).isTrue();
        assertThat(new long[] {event.listenerHash(), event.listenerTag(), event.fingerprint(), event.timeMillis()})
                .containsExactly(-5, 6, -7, NOW - 3);
        assertThat(new String(event.array(), event.valueOffset(0), event.valueLength(0), UTF_8))
                .isEqualTo("é".repeat(100));
        assertThat(event.valueOffset(0) - event.valuesOffset()).isEqualTo(2);
        assertThat(event.valuesEnd()).isEqualTo(event.valueOffset(1) + event.valueLength(1));
        assertThat(event.next()).isFalse();
    }

    @Test
    void validationTellsAStaleRouteFromABadEvent() {
        EventBatch empty = new EventBatch.Writer(FIELDS)
                .add(1, 1, 1, NOW)
                .value("t")
                .value("")
                .finish();
        EventBatch seconds =
                new EventBatch.Writer(List.of()).add(1, 1, 1, NOW / 1000).finish();

        assertThat(batch().validate(HashRange.ALL)).isTrue();
        assertThat(batch().validate(new HashRange(0, 100))).isFalse();
        assertThatThrownBy(() -> empty.validate(HashRange.ALL)).hasMessageContaining("is empty");
        assertThatThrownBy(() -> seconds.validate(HashRange.ALL)).hasMessageContaining("seconds");
    }

    @Test
    void aBatchHoldsAllFieldsOfTwoDays() {
        List<String> fields =
                IntStream.range(0, 2 * 64).mapToObj(field -> "f" + field).collect(Collectors.toList());
        EventBatch.Writer writer = new EventBatch.Writer(fields).add(1, 1, 1, NOW);
        fields.forEach(writer::value);

        assertThat(writer.finish().validate(HashRange.ALL)).isTrue();
    }

    @Test
    void anAnswerKeepsEveryVerdictAndMinute() {
        List<Ingest.Outcome> outcomes = Ingest.decodeAnswer(answer());

        assertThat(((Ingest.Judged) outcomes.getFirst()).verdicts())
                .usingRecursiveComparison()
                .isEqualTo(everyVerdict());
        assertThat(outcomes.subList(1, 6))
                .containsExactly(
                        new Ingest.NotLeader("n2"),
                        new Ingest.NotLeader(null),
                        new Ingest.StaleRoute(),
                        new Ingest.Busy(),
                        new Ingest.Fenced(1L << 40));
        assertThat(Verdict.values()).allMatch(verdict -> Verdict.of(verdict.code()) == verdict);
    }

    @Test
    void aRouteMustTileTheHashSpace() {
        assertThat(RouteTable.decode(route().encode())).isEqualTo(route());
        assertThatThrownBy(() -> route(new HashRange(0, 5), new HashRange(7, -1)))
                .hasMessageContaining("gap");
        assertThatThrownBy(() -> route(new HashRange(0, 5), new HashRange(6, -2)))
                .hasMessageContaining("cover");
        assertThatThrownBy(() -> route(HashRange.ALL, HashRange.ALL)).hasMessageContaining("repeats");
    }

    @Test
    void varintsHaveOneForm() {
        for (int bit = 0; bit < 64; bit++) {
            for (long value : new long[] {1L << bit, (1L << bit) - 1, -1L << bit}) {
                ByteReader in = new ByteReader(new ByteWriter(0)
                        .writeVarint(value)
                        .writeSignedVarint(value)
                        .writeInt(-1)
                        .writeSignedVarint(value)
                        .toByteArray());

                assertThat(new long[] {
                            in.readVarlong(), in.readSignedVarint(), in.readInt(), in.readSignedVarint(), in.remaining()
                        })
                        .containsExactly(value, value, -1, value, 0);
            }
        }
        assertThatThrownBy(() -> new ByteReader(new byte[] {(byte) 0x81, 0}).readVarint())
                .hasMessageContaining("padded");
        assertThatThrownBy(() -> new ByteReader(new byte[] {(byte) 0x81, 0, 1, 1}).readSignedVarint())
                .hasMessageContaining("padded");
    }

    @Test
    void aDamagedRequestIsRefusedOrMeansExactlyItsBytes() {
        byte[] request = Ingest.encodeRequest(List.of(new Ingest.Part(1, batch()), new Ingest.Part(200, batch())));

        Mutations.fuzz(
                request,
                bytes -> Ingest.encodeRequest(Ingest.decodeRequest(bytes).stream()
                        .map(part -> new Ingest.Part(part.shard(), rewrite(part.batch())))
                        .toList()));
    }

    private static EventBatch rewrite(EventBatch batch) {
        batch.validate(HashRange.ALL);
        EventBatch.Writer copy = new EventBatch.Writer(batch.fields());
        for (EventBatch.Cursor event = batch.cursor(); event.next(); ) {
            copy.copy(event);
        }
        return copy.finish(batch.stamp());
    }

    @Test
    void aDamagedAnswerIsRefusedOrDecodes() {
        Mutations.fuzz(answer(), bytes -> {
            assertThat(Ingest.decodeAnswer(bytes)).hasSize(bytes[1]);
            return bytes;
        });
    }

    @Test
    void onlyARouteWithCellsHasTheNewFormat() {
        RouteTable withCells = route().withCells(List.of(NODES.reversed()));
        assertThat(RouteTable.decode(withCells.encode())).isEqualTo(withCells);
        assertThat(List.of(route().encode()[0], withCells.encode()[0])).containsExactly((byte) 1, (byte) 2);
    }

    @Test
    void onlyAClientThatCanReadOfARescueIsTold() {
        RouteTable rescued = new RouteTable(10, HASHER, FIELDS, route().shards(), List.of(), 9);
        assertThat(RouteTable.decode(rescued.forFormat(3).encode())).isEqualTo(rescued);
        assertThat(rescued.forFormat(2).encode()[0]).isEqualTo((byte) 1);
        assertThat(rescued.showsWriteOffSince(route())).isTrue();
        assertThat(rescued.showsWriteOffSince(rescued.forFormat(2))).isFalse();
    }

    @Test
    void aDamagedEnvelopeIsRefusedOrDecodes() {
        Envelope.Letter letter = new Envelope.Letter("n1", 8000, Payload.of(answer()));
        Mutations.fuzz(new Envelope(0, List.of(letter, letter)).encode().toByteArray(), bytes -> {
            assertThat(Envelope.decode(bytes).letters())
                    .allMatch(read -> read.request().toByteArray().length < bytes.length);
            return bytes;
        });
    }

    @Test
    void aDamagedRouteIsRefused() {
        byte[] sound = route().encode();

        Mutations.fuzz(sound, bytes -> {
            RouteTable.decode(bytes);
            return sound;
        });
    }
}
