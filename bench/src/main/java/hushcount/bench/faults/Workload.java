package hushcount.bench.faults;

import hushcount.bench.faults.History.Play;
import hushcount.client.Event;
import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;

/** Makes up events: mostly ordinary ones, and enough at every edge that the promises have. */
final class Workload {
    /** Enough to put a key in nearly every counter shard. */
    static final int KEYS = 400;

    private static final int UNPLAYED_KEYS = 16;

    /** Events at the edge of lateness keep to these, so that doubt about them blurs no other count. */
    private static final int EDGE_KEYS = 16;

    private static final int ORDINARY_KEYS = KEYS - UNPLAYED_KEYS - EDGE_KEYS;
    private static final int EVENTS_OF_A_LIGHT_LISTENER = 8;
    private static final int LIGHT_LISTENERS_AT_ONCE = 2_000;
    private static final int HEAVY_LISTENERS_AT_ONCE = 40;
    private static final int EDGE_MILLIS = 45_000;

    private final Rules rules;
    private final String region;
    private final SplittableRandom random;
    private int made;
    private int madeHeavy;

    /** The region names this run. It is part of every key and user, so other traffic does not disturb the check. */
    Workload(Rules rules, String region, long seed) {
        this.rules = rules;
        this.region = region;
        this.random = new SplittableRandom(seed);
    }

    synchronized Play next(long now, boolean spike) {
        int id = made++;
        int user = id / EVENTS_OF_A_LIGHT_LISTENER + random.nextInt(LIGHT_LISTENERS_AT_ONCE);
        int key = (int) (ORDINARY_KEYS * Math.pow(random.nextDouble(), 3));
        int edgeKey = ORDINARY_KEYS + random.nextInt(EDGE_KEYS);
        long nearEdge = random.nextInt(-EDGE_MILLIS, EDGE_MILLIS);
        int kind = random.nextInt(100);
        if (kind < 15) {
            return heavy(id, now);
        } else if (kind < 17) {
            return new Play(id, user, edgeKey, now - rules.latenessMillis() + nearEdge, true);
        } else if (kind < 19) {
            return new Play(id, user, edgeKey, now + rules.earlinessMillis() + nearEdge, true);
        } else if (kind < 20) {
            return new Play(id, user, key, now, false);
        } else if (kind < (spike ? 60 : 25)) {
            return new Play(id, user, key, now - random.nextLong(rules.latenessMillis() / 3 + 1), true);
        }
        return new Play(id, user, key, now, true);
    }

    /** Heavy listeners come and go, so some are always crossing a cap. Which cap depends on how many keys they play. */
    private Play heavy(int id, long now) {
        int lifetime = 2 * Math.min(rules.points(), rules.perHour());
        int listener = madeHeavy++ / lifetime + random.nextInt(HEAVY_LISTENERS_AT_ONCE);
        int repertoire = 2 << (listener % 4 * 2);
        return new Play(id, -1 - listener, (listener + random.nextInt(repertoire)) % ORDINARY_KEYS, now, true);
    }

    String region() {
        return region;
    }

    static String track(int key) {
        return "t" + key;
    }

    static int keyOf(String track) {
        return Integer.parseInt(track.substring(1));
    }

    Event event(Play play) {
        return new Event(
                "e" + play.id(),
                region + "/" + play.user(),
                Instant.ofEpochMilli(play.timeMillis()),
                Map.of("track", play.wellFormed() ? track(play.key()) : "", "region", region));
    }
}
