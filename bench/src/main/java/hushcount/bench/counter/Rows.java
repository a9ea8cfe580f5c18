package hushcount.bench.counter;

import hushcount.server.counter.file.KeyHasher;
import hushcount.server.identity.Genesis;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows of 27-byte keys: a 22-character track and a region. Old keys come back with a skew towards the first. */
final class Rows {
    private static final int TRACK_CHARACTERS = 22;
    private static final int EVENTS_THAT_LIST = 100_000;

    private static final int SAMPLE_STEP = 4999;

    private final Genesis genesis;
    private final KeyHasher hasher;
    private final int listedKeys;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Long> sample = new HashMap<>();
    private int keysSeen;

    Rows(Genesis genesis, int listedKeys) {
        this.genesis = genesis;
        this.hasher = new KeyHasher(genesis.countKey());
        this.listedKeys = listedKeys;
    }

    static byte[] key(int number) {
        byte[] key = new byte[TRACK_CHARACTERS + 5];
        key[1] = TRACK_CHARACTERS;
        SplittableRandom letters = new SplittableRandom(number);
        for (int i = 0; i < TRACK_CHARACTERS; i++) {
            key[2 + i] = (byte) ('a' + letters.nextInt(26));
        }
        key[key.length - 3] = 2;
        key[key.length - 2] = 'R';
        key[key.length - 1] = (byte) ('A' + number % 26);
        return key;
    }

    /** The exact counts of some keys, by their numbers. */
    Map<Integer, Long> sample() {
        return sample;
    }

    /** The first keys are large enough to be listed, and as many again and a half reach the floor. */
    List<Slice> chunk(int rows, double newShare) {
        List<ByteWriter> slices =
                Stream.generate(ByteWriter::new).limit(genesis.counterShards()).toList();
        for (int i = 0; i < rows; i++) {
            boolean isNew = keysSeen == 0 || random.nextDouble() < newShare;
            double draw = random.nextDouble();
            int number = isNew ? keysSeen++ : (int) (draw * draw * draw * keysSeen);
            long events = !isNew ? 1 : number < listedKeys ? EVENTS_THAT_LIST : number < 2.5 * listedKeys ? 200 : 1;
            if (number % SAMPLE_STEP == 0) {
                sample.merge(number, events, Long::sum);
            }
            byte[] key = key(number);
            Slice.writeRow(
                    slices.get(Genesis.counterShardOf(hasher.hash(key), slices.size())), key, 0, key.length, events);
        }
        return IntStream.range(0, slices.size())
                .mapToObj(shard -> new Slice(
                        shard, slices.get(shard).array(), 0, slices.get(shard).size()))
                .toList();
    }
}
