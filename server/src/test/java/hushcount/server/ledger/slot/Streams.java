package hushcount.server.ledger.slot;

import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.Tree;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Days of events that are hard on a slot. */
final class Streams {
    private static final int LISTENERS = 600;
    private static final int COLLIDING_LISTENERS = 2;
    private static final int COLLIDING_KEYS = 6;

    /** The listener who has the most events, and whose main keys collide. */
    static final long HEAVIEST = hashOf(0);

    private Streams() {}

    /**
     * Very uneven listeners, of whom some share a hash and differ only in their tags. They repeat keys at once and hours
     * later, some events are late or early, and some are sent again. The heaviest play keys whose short fingerprints collide.
     */
    static List<TestEvent> day(Parameters parameters, int events, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<List<Long>> colliding = IntStream.range(0, COLLIDING_LISTENERS)
                .mapToObj(listener -> collidingKeys(hashOf(listener), 20, COLLIDING_KEYS))
                .toList();
        long[] lastTracks = new long[LISTENERS];
        List<TestEvent> day = new ArrayList<>();
        for (int number = 0; number < events; number++) {
            int now = (int) ((long) number * Tree.MINUTES / events);
            if (number > 0 && random.nextInt(30) == 0) {
                day.add(resent(day.get(random.nextInt(Math.max(0, number - 2_000), number)), now));
                continue;
            }
            int listener = (int) Math.pow(LISTENERS, Math.pow(random.nextDouble(), 2)) - 1;
            int kind = random.nextInt(20);
            long track = kind < 4
                    ? lastTracks[listener]
                    : kind == 4 && listener < COLLIDING_LISTENERS
                            ? colliding.get(listener).get(random.nextInt(COLLIDING_KEYS))
                            : (long) Math.pow(1e6, random.nextDouble());
            lastTracks[listener] = track;
            int ownMinute = switch (random.nextInt(40)) {
                case 0 -> now - random.nextInt(90);
                case 1 -> Math.min(Tree.MINUTES - 1, now + random.nextInt(70));
                default -> now;
            };
            // The first rollup's list equals the main key's, until the listener travels or one of the two refuses an
            // event.
            long region = listener % 3 == 1 && random.nextInt(500) == 0 ? 1L << 30 : 1L << 31;
            List<Long> keys = LongStream.range(0, parameters.keys().size())
                    .mapToObj(keyIndex -> keyIndex == 1 ? track + region : track / (1 + keyIndex * keyIndex))
                    .toList();
            day.add(new TestEvent(
                    hashOf(listener),
                    listener,
                    random.nextLong(),
                    keys,
                    Math.max(now, ownMinute),
                    ownMinute,
                    parameters.caps().prefersKnownKeys() && track < 100,
                    parameters.caps().repeats() == Repeats.EXACT));
        }
        return day;
    }

    /** Hashes of main keys whose fingerprints agree in their first bits, for this listener on a day without rollups. */
    static List<Long> collidingKeys(long listenerHash, int bits, int count) {
        long wanted = fingerprint(listenerHash, 0, 0, bits);
        List<Long> keys = new ArrayList<>();
        for (long key = 0; keys.size() < count; key++) {
            if (fingerprint(listenerHash, key, 0, bits) == wanted) {
                keys.add(key);
            }
        }
        return keys;
    }

    static long fingerprint(long listenerHash, long keyHash, long originHash, int bits) {
        return Play.fingerprint(
                Play.fingerprinted(Play.of(keyHash, 0, 0, 0), listenerHash, Play.of(originHash, 0, 0, 0)), bits);
    }

    private static TestEvent resent(TestEvent event, int now) {
        return new TestEvent(
                event.listenerHash(),
                event.listenerTag(),
                event.id(),
                event.keyHashes(),
                Math.max(now, event.ownMinute()),
                event.ownMinute(),
                event.preferred(),
                event.priced());
    }

    private static long hashOf(int listener) {
        return new SplittableRandom(listener % 5 == 4 ? listener - 1 : listener).nextLong();
    }
}
