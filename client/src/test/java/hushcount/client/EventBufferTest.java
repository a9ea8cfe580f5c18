package hushcount.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.EventBatch;
import hushcount.wire.RouteTable;
import hushcount.wire.Stamp;
import hushcount.wire.Verdicts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What blocks, runs and joining make of events, against hashing and writing each by itself. */
class EventBufferTest {
    private static final List<String> FIELDS = List.of("track");

    @SuppressWarnings("ArrayRecordComponent")
    private record Given(byte[] id, byte[] user, String track, long timeMillis) {
        long[] userHash() {
            long[] hash = new long[2];
            FakeLedgers.HASHER.hashUser(user, 0, user.length, hash);
            return hash;
        }
    }

    @ParameterizedTest
    @CsvSource({
        "1, 36, 36, 5000",
        "9, 36, 36, 5000",
        "9, 1, 9, 0",
        "9, 1, 100, 10",
        "700, 8, 8, 100",
        "700, 36, 36, 5000",
        "3, 900, 1000, 100"
    })
    void aShardsBatchHasItsEventsInOrderByteForByte(int shards, int shortest, int longest, int expectedEvents) {
        Random random = new Random(shards + longest);
        RouteTable route = new FakeLedgers(List.of(new RouteTable.Node("n", "unused", 1)), shards).route();
        List<Given> events = IntStream.range(0, 5000)
                .mapToObj(_ -> new Given(
                        text(random, shortest, longest).getBytes(UTF_8),
                        text(random, shortest, longest).getBytes(UTF_8),
                        text(random, shortest, longest),
                        1_772_000_000_000L + (random.nextLong() >> random.nextInt(30, 64))))
                .toList();

        List<EventRun> runs = fill(route, events, expectedEvents).contents().runs();

        for (RouteTable.Shard shard : route.shards()) {
            List<Integer> places = new ArrayList<>();
            EventBatch.Writer expected = new EventBatch.Writer(FIELDS);
            for (int place = 0; place < events.size(); place++) {
                Given event = events.get(place);
                long[] user = event.userHash();
                if (shard.range().contains(user[0])) {
                    places.add(place);
                    long fingerprint = FakeLedgers.HASHER.fingerprint(user, event.id, 0, event.id.length);
                    expected.add(user[0], (int) user[1], fingerprint, event.timeMillis)
                            .value(event.track);
                }
            }
            List<EventRun> own =
                    runs.stream().filter(run -> run.range.equals(shard.range())).toList();
            EventBatch.Joiner joined = new EventBatch.Joiner(FIELDS, places.size(), Stamp.NONE);
            own.forEach(run -> run.addTo(joined, FIELDS));

            assertThat(joined.finish().toByteArray())
                    .isEqualTo(expected.finish().toByteArray());
            assertThat(own.stream().flatMapToInt(run -> Arrays.stream(run.indexes)))
                    .isEqualTo(places);
        }
    }

    @Test
    void aLargeBufferMakesOneRunForEachOfHundredsOfShards() {
        Random random = new Random(1);
        RouteTable route = new FakeLedgers(List.of(new RouteTable.Node("n", "unused", 1)), 700).route();
        List<Given> events = IntStream.range(0, 30_000)
                .mapToObj(_ -> text(random, 22, 22))
                .map(text -> new Given(text.getBytes(UTF_8), text.getBytes(UTF_8), text, 1_772_000_000_000L))
                .toList();

        assertThat(fill(route, events, events.size()).contents().runs()).hasSize(700);
    }

    /** Spoils the caller's bytes after each event, as a parser's next record would. */
    private static EventBuffer fill(RouteTable route, List<Given> events, int expectedEvents) {
        EventBuffer buffer =
                new EventBuffer(new ShardIndex(route), new BlockPool(route.hasher()), FIELDS, true, expectedEvents);
        for (Given event : events) {
            byte[] id = event.id.clone();
            byte[] user = event.user.clone();
            buffer.set(0, id, 0, id.length)
                    .set(1, user, 0, user.length)
                    .set(2, event.track)
                    .add(event.timeMillis);
            Arrays.fill(id, (byte) 0);
            Arrays.fill(user, (byte) 0);
        }
        return buffer;
    }

    private static String text(Random random, int shortest, int longest) {
        char[] letters = new char[random.nextInt(shortest, longest + 1)];
        for (int i = 0; i < letters.length; i++) {
            letters[i] = (char) random.nextInt('0', 'z');
        }
        letters[random.nextInt(letters.length)] = random.nextInt(20) == 0 ? 'é' : 'e';
        return new String(letters);
    }

    @ParameterizedTest
    @CsvSource({"0", "7", "8", "31", "32", "35"})
    void anIllFormedByteIsFoundWhereverItLiesAmongUsualEvents(int place) {
        RouteTable route = new FakeLedgers(List.of(new RouteTable.Node("n", "unused", 1)), 1).route();
        byte[] good = "u".repeat(36).getBytes(UTF_8);
        byte[] bad = good.clone();
        bad[place] = (byte) 0xc0;
        List<Given> events = List.of(
                new Given(good, good, "t", 1_772_000_000_000L),
                new Given(bad, good, "t", 1_772_000_000_000L),
                new Given(good, bad, "t", 1_772_000_000_000L),
                new Given(good, good, "t", 1_772_000_000_000L));

        EventBuffer.Contents contents = fill(route, events, 4).contents();

        assertThat(contents.invalid())
                .hasSize(2)
                .containsEntry(1, "event_id is not well-formed Unicode")
                .containsEntry(2, "user is not well-formed Unicode");
        assertThat(contents.runs().getFirst().indexes).containsExactly(0, 3);
    }

    @Test
    void aValueWithAnIllFormedByteIsFoundWhereverItLies() {
        Simulation sim = new Simulation(1, 3, 1, null);
        EventBuffer buffer = sim.buffer(true, "track");
        for (int length = 1; length <= 30; length++) {
            for (int place = 0; place < length; place++) {
                byte[] value = "t".repeat(length).getBytes(UTF_8);
                value[place] = (byte) 0xff;
                buffer.set(0, "e").set(1, "u").set(2, value, 0, length).add(1_772_000_000_000L);
            }
        }
        Submission submission = sim.send(buffer);
        sim.await(submission);

        Verdicts verdicts = submission.result.join();
        assertThat(IntStream.range(0, verdicts.size()).mapToObj(verdicts::reason))
                .containsOnly("track is not well-formed Unicode");
    }
}
